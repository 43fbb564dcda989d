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

// lengths holds the seconds that "tallylab chaos" prints for each scenario.
var lengths = map[string]int{}
