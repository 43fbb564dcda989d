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

// lengths holds the seconds that "tallylab chaos" printed for the scenarios that have been timed.
var lengths = map[string]int{
	"backlog":       161,
	"power-cut":     132,
	"patient-maker": 132,
	"worst-order":   130,
	"mid-make":      104,
	"corrupt":       103,
	"wipe-record":   103,
	"held-openings": 88,
	"halt":          80,
	"partition":     79,
	"everything":    64,
	"split-brain":   62,
	"kill":          54,
	"pause":         54,
	"bad-shares":    40,
	"fast-clocks":   33,
}
