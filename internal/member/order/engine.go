package order

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	cmtstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/schedule"
	"tallyglass.example/tallyglass/internal/sys/delay"
)

// An engine is CometBFT's consensus state machine, run for one height. It
// keeps the turns, timeouts, tallies and locks, and a write-ahead log of them.
type engine struct {
	tally
	state    *consensus.State
	reactor  *consensus.Reactor
	logger   *engineLog
	settling time.Duration // after a change, so that the votes of a batch share a view

	views chan view     // the newest only
	died  chan error    // if it ends without being stopped
	stop  func()        // ends it in the background
	done  chan struct{} // closed once it has ended
}

// A view is where an engine stands.
type view struct {
	turn        uint32
	step        cstypes.RoundStepType
	hasProposal bool
	lacks       [32]byte // the name of a value that it waits for, if any
}

// hooks are called on the engine's goroutine.
type hooks struct {
	accept func(value []byte) bool
	sign   func(wire.Ballot, tally) (wire.Vote, error)
}

// startEngine replays the log at path, in the background, and goes on from there.
func startEngine(v *verifier, self int, state sm.State, path string, h hooks, log *slog.Logger) (*engine, error) {
	c := v.committee
	ctx, stop := context.WithCancel(context.Background())
	e := &engine{
		logger:   &engineLog{Logger: cmtlog.NewNopLogger(), log: log},
		settling: time.Duration(c.members.Size()) * countingPerMember,
		views:    make(chan view, 1), died: make(chan error, 1), stop: stop, done: make(chan struct{}),
	}
	states := sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{DiscardABCIResponses: true})
	blocks := cmtstore.NewBlockStore(dbm.NewMemDB())
	app := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, &application{hooks: h}), proxy.NopMetrics())
	executor := sm.NewBlockExecutor(states, e.logger, app, &mempool.NopMempool{}, sm.EmptyEvidencePool{}, blocks)
	e.state = consensus.NewState(engineConfig(c), state, executor, blocks, &mempool.NopMempool{}, sm.EmptyEvidencePool{})
	e.state.Votes = cstypes.NewHeightVoteSet(c.id, state.InitialHeight, v.validators())
	e.tally = tally{c, e.state.Votes}
	e.state.SetLogger(e.logger)
	e.state.SetPrivValidator(validator{c.validator(self).PubKey, state.InitialHeight, e, h})

	changed := make(chan struct{}, 1)
	e.reactor = consensus.NewReactor(e.state, false)
	e.reactor.SetSwitch(noPeers{none: p2p.NewPeerSet(), changed: changed})
	events := types.NewEventBus() // nobody listens, and one that has stopped wakes no goroutine
	e.reactor.SetEventBus(events)
	if err := errors.Join(states.Save(state), useLog(e.state, path), events.Start(), events.Stop()); err != nil {
		stop()
		return nil, err
	}
	go e.run(ctx, state.InitialHeight, path, changed)
	return e, nil
}

func engineConfig(c *Committee) *config.ConsensusConfig {
	s := config.DefaultConsensusConfig()
	first, growth := schedule.OfCommittee(c.members).Timeouts()
	s.TimeoutPropose, s.TimeoutPrevote, s.TimeoutPrecommit = first.Propose, first.Prevote, first.Precommit
	s.TimeoutProposeDelta = growth.Propose
	s.TimeoutPrevoteDelta = growth.Prevote
	s.TimeoutPrecommitDelta = growth.Precommit
	s.TimeoutCommit = 0
	return s
}

func (e *engine) run(ctx context.Context, height int64, log string, changed <-chan struct{}) {
	defer close(e.done)
	if err := e.start(); err != nil {
		// The signer needs no log, so the next start can do without this one.
		e.died <- errors.Join(fmt.Errorf("replaying the consensus log: %w", err), os.Remove(log))
		return
	}
	defer e.reactor.Stop()
	// CometBFT recovers from its own panics, and would otherwise sit idle.
	ended := make(chan struct{})
	go func() { e.state.Wait(); close(ended) }()
	for {
		e.publish(e.state.GetRoundState(), height)
		select {
		case <-changed:
			time.Sleep(e.settling)
		case <-ctx.Done():
			return
		case <-ended:
			e.died <- fmt.Errorf("the consensus engine died: %v", e.logger.failure.Load())
			return
		}
	}
}

func (e *engine) start() (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	return e.reactor.Start()
}

func (e *engine) publish(rs *cstypes.RoundState, height int64) {
	v := view{turn: uint32(rs.Round), step: rs.Step, hasProposal: rs.Proposal != nil}
	if rs.Height != height {
		v = view{step: cstypes.RoundStepCommit}
	} else if rs.ProposalBlock == nil && rs.ProposalBlockParts != nil {
		copy(v.lacks[:], rs.ProposalBlockParts.Header().Hash)
	}
	select {
	case <-e.views:
	default:
	}
	e.views <- v
}

// source stands in for a peer. CometBFT lets each peer name only two future
// turns, and one majority for each step.
func source(turn uint32) p2p.ID { return p2p.ID(fmt.Sprint("turn-", turn)) }

// The feed methods queue a verified message. Their errors are always nil.

func (e *engine) feedVote(v wire.Vote) { _, _ = e.state.AddVote(e.committee.toVote(v), source(v.Turn)) }

func (e *engine) feedProposal(v wire.Vote) { _ = e.state.SetProposal(toProposal(v), source(v.Turn)) }

func (e *engine) feedPart(height uint64, turn uint32, part *types.Part) {
	_ = e.state.AddProposalBlockPart(int64(height), int32(turn), part, source(turn))
}

// feedQuorum lets a majority count even if a colluder in it voted otherwise before.
func (e *engine) feedQuorum(q *wire.Quorum) {
	if first := q.Votes[0]; unanimous(q) {
		_ = e.sets.SetPeerMaj23(int32(first.Turn), voteType(first.Step), source(first.Turn), toBlockID(first.Block))
	}
	for _, v := range q.Votes {
		e.feedVote(v)
	}
}

// A tally reads an engine's votes. It is safe for concurrent use.
type tally struct {
	committee *Committee
	sets      *cstypes.HeightVoteSet
}

// set may return nil, whose methods report no votes.
func (t tally) set(turn uint32, step signstate.Step) *types.VoteSet {
	if step == signstate.Prevote {
		return t.sets.Prevotes(int32(turn))
	}
	return t.sets.Precommits(int32(turn))
}

func (t tally) votes(turn uint32, step signstate.Step) *wire.Quorum {
	return t.committee.votes(t.set(turn, step))
}

// majority returns what q members voted for in a step, which may be no block.
func (t tally) majority(turn uint32, step signstate.Step) (wire.BlockID, bool) {
	id, ok := t.set(turn, step).TwoThirdsMajority()
	return fromBlockID(id), ok
}

// lastMajority finds the last turn, up to the given one, whose majority in a step suits.
func (t tally) lastMajority(upTo uint32, step signstate.Step, suits func(wire.BlockID) bool) (uint32, bool) {
	for turn := int(upTo); turn >= 0; turn-- {
		if id, ok := t.majority(uint32(turn), step); ok && suits(id) {
			return uint32(turn), true
		}
	}
	return 0, false
}

// frees reports whether a turn after a lock's, up to the given one, has a polka for something else.
func (t tally) frees(lock wire.Ballot, upTo uint32) bool {
	turn, ok := t.lastMajority(upTo, signstate.Prevote, func(id wire.BlockID) bool { return id != lock.Block })
	return ok && turn > lock.Turn
}

func anything(wire.BlockID) bool     { return true }
func someBlock(id wire.BlockID) bool { return id != wire.BlockID{} }

type application struct {
	abci.BaseApplication
	hooks
}

func (a *application) ProcessProposal(
	_ context.Context, r *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	if len(r.Txs) == 1 && a.accept(r.Txs[0]) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

// validator lets the engine vote, through the signer. It may not propose: the
// member does that itself, so that a value has the same ID whoever proposes it.
type validator struct {
	key    crypto.PubKey
	height int64
	engine *engine
	hooks
}

func (v validator) GetPubKey() (crypto.PubKey, error)           { return v.key, nil }
func (validator) SignProposal(string, *cmtproto.Proposal) error { return errRefused }

func (v validator) SignVote(_ string, p *cmtproto.Vote) error {
	asked, err := types.VoteFromProto(p)
	if err != nil || p.Height != v.height {
		return errRefused
	}
	vote, err := v.sign(ballotOf(asked), v.engine.tally)
	if err != nil || vote.Ballot != ballotOf(asked) {
		return errRefused
	}
	p.Timestamp, p.Signature = fixedTime, vote.Signature[:]
	return nil
}

// noPeers is the switch of a reactor that has no network. The reactor must run,
// to drain the engine's statistics, and its broadcasts tell of every change.
type noPeers struct {
	p2p.Switcher
	none    p2p.IPeerSet // which is asked for at every vote
	changed chan<- struct{}
}

func (s noPeers) Peers() p2p.IPeerSet           { return s.none }
func (s noPeers) BroadcastAsync(e p2p.Envelope) { s.TryBroadcast(e) }

func (s noPeers) TryBroadcast(p2p.Envelope) { delay.Wake(s.changed) }

// engineLog keeps CometBFT's errors at debug level: it counts refusals as errors.
type engineLog struct {
	cmtlog.Logger
	log     *slog.Logger
	failure atomic.Value
}

func (l *engineLog) With(...any) cmtlog.Logger { return l }

func (l *engineLog) Error(message string, keyvals ...any) {
	if message == "CONSENSUS FAILURE!!!" {
		l.failure.Store(fmt.Sprint(keyvals...))
	}
	l.log.Debug("engine: "+message, keyvals...)
}
