package inbox

import (
	"cmp"
	"time"
)

// A queue is one sender's messages, oldest first.
type queue struct {
	items []*item
	since time.Time // see [Inbox.freeAt]
}

// A line is a heap of queues. First is the one whose sender is soonest free of debt, and then the oldest.
type line []*queue

func (l line) Less(i, j int) bool {
	return cmp.Or(l[i].since.Compare(l[j].since), cmp.Compare(l[i].items[0].arrival, l[j].items[0].arrival)) < 0
}

func (l line) Len() int      { return len(l) }
func (l line) Swap(i, j int) { l[i], l[j] = l[j], l[i] }
func (l *line) Push(q any)   { *l = append(*l, q.(*queue)) }

func (l *line) Pop() any {
	q := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return q
}
