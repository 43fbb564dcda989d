package chaos

import "strings"

// Seconds estimates how long a scenario or a sequence takes at 7 members. It only puts a queue in order.
// A scenario that has not been timed counts as long, since a long one that starts last holds up the whole run.
func Seconds(s Scenario) (seconds int) {
	for name := range strings.SplitSeq(s.Name, "+") {
		length, timed := lengths[name]
		if !timed {
			length = unknownLength
		}
		seconds += length
	}
	return seconds
}

const unknownLength = 200

// Cores is what a queue sets aside for a scenario, which is about twice what it needs once it has started.
// One that changes its committee has four times as many rounds.
func Cores(s Scenario, members int) float64 {
	each := 2.0 / 3
	if s.Floods {
		each = 4
	} else if s.Changing {
		each = 2
	}
	return each * float64(members) / 7
}

// lengths holds the seconds that "tallylab chaos" printed for the scenarios that have been timed.
var lengths = map[string]int{
	"handover-split":      569,
	"handover-wipe":       546,
	"renew-all":           542,
	"handover-amnesia":    525,
	"handover-power":      521,
	"wipe-waves":          366,
	"replace-all":         361,
	"restore":             342,
	"censors":             336,
	"siege":               293,
	"draws-handover":      272,
	"draws-crashes":       252,
	"draws-wipes":         250,
	"thieves":             244,
	"draws-censors":       238,
	"cancelling":          222,
	"draws":               205,
	"usurpers":            202,
	"amnesia-fork":        200,
	"wiped-fork":          198,
	"wipe-all":            187,
	"draws-silent":        186,
	"backlog":             160,
	"rebuilt-then-killed": 152,
	"two-wipes":           150,
	"just-in-time":        134,
	"patient-maker":       132,
	"power-cut":           132,
	"worst-flood":         132,
	"worst-order":         130,
	"bare-quorum":         129,
	"live-damage":         128,
	"upgrade":             128,
	"stalled-wipe":        128,
	"split":               117,
	"kill-all":            113,
	"mixture":             108,
	"corrupt":             102,
	"false-polls":         102,
	"mid-make":            102,
	"rollback":            102,
	"truncate":            102,
	"truncate-record":     102,
	"wipe-record":         102,
	"all-records-lost":    101,
	"corrupt-record":      101,
	"rollback-record":     101,
	"wipe":                101,
	"slow-third":          96,
	"slow-last":           96,
	"slow-syncs":          90,
	"long-halt":           93,
	"false-readers":       88,
	"held-openings":       87,
	"crooked-tickets":     83,
	"unreadable-file":     80,
	"reset-all":           79,
	"bit-rot":             78,
	"partition":           77,
	"restore-pending":     77,
	"restore-running":     77,
	"wrong-clocks":        77,
	"halt":                73,
	"upstreams-hostile":   70,
	"slow-disk":           68,
	"quiet-pause":         61,
	"hidden-voucher":      60,
	"unsigned-tokens":     60,
	"wrong-vouches":       60,
	"changing-tokens":     59,
	"different-blocks":    59,
	"everything":          59,
	"split-brain":         59,
	"bad-proposals":       58,
	"bad-pieces":          57,
	"bad-dealings":        57,
	"false-rolls":         57,
	"flap":                57,
	"double-votes":        56,
	"flood":               56,
	"hurried":             56,
	"bad-signatures":      55,
	"hidden-polka":        55,
	"kill-proposers":      55,
	"askers":              54,
	"garbage":             54,
	"key-updates":         54,
	"postmarks":           55,
	"bad-postmarks":       55,
	"bad-masks":           53,
	"bad-parts":           53,
	"masks-only":          53,
	"failing-disk":        53,
	"full-disk":           53,
	"kill":                53,
	"pause":               53,
	"stalled-amnesia":     53,
	"wrong-blocks":        53,
	"one-way":             51,
	"upstreams-restart":   45,
	"upstreams-down":      44,
	"bad-shares":          39,
	"early-shares":        39,
	"regions":             37,
	"quiet-slow-clocks":   35,
	"false-history":       29,
	"fast-clocks":         29,
	"slow-clocks":         29,
}
