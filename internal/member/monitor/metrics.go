package monitor

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"tallyglass.example/tallyglass/internal/status"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tallyglass_"+name, help, labels, nil)
}

var (
	margin     = describe("margin", "How many more members may fail before a halt.")
	faults     = describe("faults_tolerated", "The margin when every member is ok.")
	lag        = describe("lag_seconds", "How late the newest round was stored or, if more, how long the next is overdue.")
	clockError = describe("clock_error_seconds", "How far this clock is ahead of the median member's.")
	halted     = describe("halted", "1 if this member has listened for long enough, and no round came.")

	seated       = describe("seated", "0 while this member has no seat, and so no view of the beacon.")
	keysReplaced = describe("keys_replaced", "1 if this member's seat has been given other keys, of either kind.")

	resumesNeeded = describe("resumes_needed", "How many members must resume for agreement to go on.")

	protocol       = describe("protocol", "The protocol in force between the members.")
	upgradeAwaited = describe("upgrade_awaited", "1 if the switch to a newer protocol waits for this member.")
	outdated       = describe("outdated", "1 if this release does not speak the protocol in force.")

	committeeMargin = describe("committee_margin", "The margin of a committee that has rounds to open.", "committee")
	changesPending  = describe("changes_pending", "Valid renewals and motions that wait for a block.")

	memberKeyAge   = describe("member_key_age_seconds", "For how long a member has had its node keys.", "member")
	memberOK       = describe("member_ok", "1 if a member counts towards the margin.", "member")
	memberMissing  = describe("member_missing_rounds", "Past rounds that a member says it has yet to fetch.", "member")
	memberSync     = describe("member_slow_sync_seconds", "A member's time for a sync, or 0 unless slow.", "member")
	memberVotes    = describe("member_votes", "1 if a member says that it votes.", "member")
	memberClock    = describe("member_clock_offset_seconds", "How far a member's clock is ahead of this one.", "member")
	memberVersion  = describe("member_version_info", "Always 1.", "member", "version")
	memberProtocol = describe("member_protocol", "The newest protocol for which a member is ready.", "member")
	memberEvidence = describe("member_evidence", "Proofs held of a member's misbehaviour.", "member")
)

// Describe makes a Monitor a [prometheus.Collector].
func (mon *Monitor) Describe(out chan<- *prometheus.Desc) {
	status.DescribeAgreement(out)
	for _, d := range []*prometheus.Desc{
		margin, faults, lag, clockError, halted, seated, keysReplaced, resumesNeeded, committeeMargin, changesPending,
		memberKeyAge, memberOK, memberMissing, memberClock, memberVersion, memberEvidence,
		protocol, upgradeAwaited, outdated, memberProtocol, memberSync, memberVotes,
	} {
		out <- d
	}
}

// Collect gives a report as metrics.
func (mon *Monitor) Collect(out chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
	}
	r := mon.Report()
	gauge(seated, status.GaugeOf(r.ViewOf != status.NoSeat))
	nodeKeysReplaced := r.Standing != nil && r.Standing.Kind == status.KeysReplaced
	gauge(keysReplaced, status.GaugeOf(nodeKeysReplaced || r.OperatorKeyReplaced))
	if r.ViewOf == status.NoSeat {
		return
	}
	gauge(margin, float64(r.Margin))
	gauge(faults, float64(len(r.Members)-r.Quorum))
	gauge(lag, float64(r.LagMS)/1000)
	gauge(halted, status.GaugeOf(r.Halt != nil))
	r.Agreement.Collect(out)
	misfit, _ := status.Misfit(mon.self.said().Stance, r.Protocol.InForce)
	gauge(protocol, float64(r.Protocol.InForce))
	gauge(upgradeAwaited, status.GaugeOf(slices.Contains(r.Protocol.WaitsFor, r.ViewOf)))
	gauge(outdated, status.GaugeOf(misfit != ""))
	needed := 0
	if r.Agreement.Resume != nil {
		needed = r.Agreement.Resume.Needed
	}
	gauge(resumesNeeded, float64(needed))
	if ms, known := r.ClockErrorMS(); known {
		gauge(clockError, float64(ms)/1000)
	}
	for _, c := range r.Committees {
		gauge(committeeMargin, float64(c.Margin), strconv.FormatUint(c.Number, 10))
	}
	pending := 0.0
	for _, request := range r.Requests {
		pending += status.GaugeOf(request.Refused == "")
	}
	gauge(changesPending, pending)
	for _, m := range r.Members {
		gauge(memberKeyAge, max(0, r.KeyAge(m).Seconds()), m.Name)
		gauge(memberOK, status.GaugeOf(m.TakesPart()), m.Name)
		if m.Says != nil {
			gauge(memberMissing, float64(m.Says.MissingRounds), m.Name)
			gauge(memberSync, float64(m.Says.SyncMS)/1000, m.Name)
			gauge(memberVotes, status.GaugeOf(m.Says.Votes), m.Name)
			gauge(memberProtocol, float64(m.Says.Limit), m.Name)
		}
		gauge(memberEvidence, float64(len(m.Evidence)), m.Name)
		if m.ClockOffsetMS != nil {
			gauge(memberClock, float64(*m.ClockOffsetMS)/1000, m.Name)
		}
		if m.Version != "" {
			gauge(memberVersion, 1, m.Name, m.Version)
		}
	}
}
