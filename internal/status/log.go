package status

import (
	"log/slog"
	"time"
)

// An alarm is repeated in the log this often.
const repeatEvery = 30 * time.Second

// An AgreementLog tells of stopped agreement, and repeats it while it lasts, so
// that the end of the log always has the time left.
type AgreementLog struct {
	last Agreement
	at   time.Time
}

// Log logs a if that is due. more is added to an alarm.
func (l *AgreementLog) Log(log *slog.Logger, a Agreement, more ...any) {
	changed := a.State != l.last.State || (a.Resume == nil) != (l.last.Resume == nil)
	switch {
	case a.Alarming() && (changed || time.Since(l.at) >= repeatEvery):
		l.at = time.Now()
		facts := []any{"rounds_stop_in", a.left(), "height", a.Height, "since", a.Since, "why", a.Why}
		log.Error(a.verdict(), append(facts, more...)...)
	case !a.Alarming() && l.last.Alarming():
		log.Info("agreement goes on again", "height", a.Height)
	}
	l.last = a
}
