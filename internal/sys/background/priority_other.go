//go:build !linux

package background

// Other systems have priorities only for whole processes.
func lowerThreadPriority() {}

func threadID() int { return noThread }

// GiveWay does nothing here.
func GiveWay() {}
