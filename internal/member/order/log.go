package order

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"reflect"
	"unsafe"

	"github.com/cometbft/cometbft/consensus"

	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A writeAheadLog is one height's log, in one file and in CometBFT's format.
// CometBFT's own is made to be opened once: each one leaves two goroutines and
// a ticker behind for good, and takes over SIGHUP.
//
// It is never synced. A power cut may take any part of it, but a member can finish a height from its record alone.
type writeAheadLog struct {
	file    *os.File
	buffer  *bufio.Writer
	encoder *consensus.WALEncoder
	replay  []byte
}

// useLog gives a new engine the log at path, as far as that is sound and can be read.
func useLog(state *consensus.State, path string) error {
	data, err := durable.ReadDispensable(path)
	if err != nil {
		return err
	}
	l := &writeAheadLog{replay: soundPrefix(data)}
	_ = os.Remove(path) // it may be too damaged to open
	l.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := l.file.Write(l.replay); err != nil {
		return errors.Join(err, l.file.Close())
	}
	l.buffer = bufio.NewWriter(l.file)
	l.encoder = consensus.NewWALEncoder(l.buffer)
	// The engine takes any log that is in place when it starts, but has no
	// setter for one. Every test here fails if a new version moves the field.
	field := reflect.ValueOf(state).Elem().FieldByName("wal")
	reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem().Set(reflect.ValueOf(l))
	return nil
}

func soundPrefix(data []byte) []byte {
	in, sound := bytes.NewReader(data), 0
	for decoder := consensus.NewWALDecoder(in); ; sound = len(data) - in.Len() {
		if _, err := decoder.Decode(); err != nil {
			return data[:sound]
		}
	}
}

// SearchForEndHeight finds only the start of the one height, which CometBFT
// calls the end of height 0. A finished log is replayed too, and decides again.
func (l *writeAheadLog) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height != 0 {
		return nil, false, nil
	}
	return io.NopCloser(bytes.NewReader(l.replay)), true, nil
}

func (l *writeAheadLog) Write(m consensus.WALMessage) error {
	return l.encoder.Encode(&consensus.TimedWALMessage{Time: fixedTime, Msg: m})
}

func (l *writeAheadLog) WriteSync(m consensus.WALMessage) error {
	return errors.Join(l.Write(m), l.buffer.Flush())
}

// FlushAndSync comes before every vote. CometBFT would answer a failure by
// never voting again; a panic ends the engine, and so the process.
func (l *writeAheadLog) FlushAndSync() error {
	if err := l.buffer.Flush(); err != nil {
		panic(err)
	}
	return nil
}

func (l *writeAheadLog) Start() error { return nil }
func (l *writeAheadLog) Stop() error  { return errors.Join(l.buffer.Flush(), l.file.Close()) }
func (l *writeAheadLog) Wait()        {}
