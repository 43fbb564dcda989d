package sim

import "testing"

// TestSlowDisks gives the seeds schedules in which syncs take up to 3 s.
func TestSlowDisks(t *testing.T) { runSchedules(t, SlowDisks, "1-8") }
