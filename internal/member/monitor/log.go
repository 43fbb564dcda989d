package monitor

import (
	"slices"
	"strings"
	"time"

	"tallyglass.example/tallyglass/internal/status"
)

// A change is logged once it has lasted this long, so a restart is not.
const logAfter = 30 * time.Second

// logged is what the operator was last told.
type logged struct {
	at      time.Time
	missing []string
	halted  bool

	standing            status.Standing
	operatorKeyReplaced bool

	agreement status.AgreementLog
}

// log says nothing in health, and a line a change otherwise.
func (mon *Monitor) log(r *status.Report) {
	if r.Standing != nil && *r.Standing != mon.logged.standing {
		mon.logged.standing = *r.Standing
		mon.Log.Warn(r.Standing.String())
	}
	if r.OperatorKeyReplaced && !mon.logged.operatorKeyReplaced {
		mon.Log.Error(status.OperatorKeyAdvice)
	}
	mon.logged.operatorKeyReplaced = r.OperatorKeyReplaced
	if r.ViewOf == status.NoSeat {
		return
	}
	mon.logged.agreement.Log(mon.Log, r.Agreement, "advice", strings.Join(r.Advice(), " "))
	switch {
	case r.Halt != nil && !mon.logged.halted:
		mon.logged.halted = true
		mon.Log.Error("the beacon has halted, as far as this member can see",
			"round", r.Round, "since", r.Halt.Since, "why", r.Halt.Why, "missing", r.Halt.Missing)
	case r.State == status.OnTime && mon.logged.halted:
		mon.logged.halted = false
		mon.Log.Info("the beacon is on time again", "round", r.Round)
	}
	var missing []string
	for _, m := range r.Members {
		// New keys make every peer new, and that must not pass for its return.
		if !m.TakesPart() && (r.Time.Sub(m.Since) >= logAfter || slices.Contains(mon.logged.missing, m.Name)) {
			missing = append(missing, m.Name)
		}
	}
	if mon.toListen > 0 || slices.Equal(missing, mon.logged.missing) || time.Since(mon.logged.at) < logAfter {
		return
	}
	mon.logged.at, mon.logged.missing = time.Now(), missing
	if missing == nil {
		mon.Log.Info("the missing members are back", "margin", r.Margin)
	} else {
		mon.Log.Warn("members are missing", "margin", r.Margin, "missing", missing)
	}
}
