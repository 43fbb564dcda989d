package httpd

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// A bodyKey names a document that can only be rendered whole.
type bodyKey struct {
	kind    string
	number  uint64
	binary  bool
	edition any
}

// A bodyCache holds one copy of each document for all who are reading it, so a
// crowd costs one rendering and one body's worth of the budget. When the budget
// is spent, the body whose readers have been stalled longest is dropped.
type bodyCache struct {
	mu      sync.Mutex
	entries map[bodyKey]*bodyEntry
	active  bodyList // on their way to readers
	idle    bodyList // kept for readers to come
}

type bodyEntry struct {
	key     bodyKey
	readers int

	doc     *Document // nil unless it is in a list
	list    *bodyList
	element *list.Element

	rendering *rendering // nil unless one is wanted or under way
}

// A rendering is shared by all who miss a body together.
type rendering struct {
	taken       atomic.Bool // by one of them
	begun, done chan struct{}
	doc         *Document
	err         error
}

func newBodyCache(activeBytes, idleBytes int) *bodyCache {
	return &bodyCache{
		entries: map[bodyKey]*bodyEntry{},
		active:  bodyList{room: activeBytes},
		idle:    bodyList{room: idleBytes},
	}
}

// small returns a document that is held, if it is so small that its readers need not be counted.
func (c *bodyCache) small(key bodyKey) *Document {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil || e.doc == nil || len(e.doc.Body) > smallBody {
		return nil
	}
	e.list.entries.MoveToBack(e.element)
	return e.doc
}

// open counts a reader of a document, until it calls close.
func (c *bodyCache) open(key bodyKey) *bodyEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil {
		e = &bodyEntry{key: key}
		c.entries[key] = e
	}
	e.readers++
	if e.list == &c.idle {
		c.move(e, e.doc, &c.active)
	}
	return e
}

// close ends a reading. After the last, the body stays only if keep is set.
func (c *bodyCache) close(e *bodyEntry, keep bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.readers--
	if e.readers > 0 {
		return
	}
	if keep && e.doc != nil && len(e.doc.Body) <= c.idle.room {
		c.move(e, e.doc, &c.idle)
	} else {
		c.drop(e)
	}
	if c.idle.entries.Len() > mostIdle {
		c.drop(c.idle.entries.Front().Value.(*bodyEntry))
	}
}

// mostIdle bounds the entries of tiny bodies, which take many times what their bytes do.
const mostIdle = 8192

// use returns the document, or nil if it has not been rendered or has been dropped.
func (c *bodyCache) use(e *bodyEntry) *Document {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.doc != nil {
		e.list.entries.MoveToBack(e.element)
	}
	return e.doc
}

// want returns the document, or else the rendering that will give it, and whether it has other readers.
func (c *bodyCache) want(e *bodyEntry) (doc *Document, r *rendering, inCompany bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.doc == nil && e.rendering == nil {
		e.rendering = &rendering{begun: make(chan struct{}), done: make(chan struct{})}
	}
	return e.doc, e.rendering, e.readers > 1
}

// renderOnce does a rendering, unless another reader has taken it on.
func (c *bodyCache) renderOnce(e *bodyEntry, r *rendering, render func() (*Document, error)) {
	if r.taken.Swap(true) {
		return
	}
	close(r.begun)
	r.doc, r.err = render()
	c.mu.Lock()
	defer c.mu.Unlock()
	e.rendering = nil
	if r.err == nil {
		c.move(e, r.doc, &c.active)
	}
	close(r.done)
}

// move puts an entry last in a list, and makes room for it there.
func (c *bodyCache) move(e *bodyEntry, doc *Document, to *bodyList) {
	e.unlink()
	for to.used+len(doc.Body) > to.room && to.entries.Len() > 0 {
		c.drop(to.entries.Front().Value.(*bodyEntry))
	}
	to.used += len(doc.Body)
	e.doc, e.list, e.element = doc, to, to.entries.PushBack(e)
}

func (c *bodyCache) drop(e *bodyEntry) {
	e.unlink()
	if e.readers == 0 {
		delete(c.entries, e.key)
	}
}

func (e *bodyEntry) unlink() {
	if e.doc != nil {
		e.list.entries.Remove(e.element)
		e.list.used -= len(e.doc.Body)
		e.doc, e.list, e.element = nil, nil, nil
	}
}

// A bodyList is entries within a budget of bytes, the longest unused first.
type bodyList struct {
	entries    list.List
	used, room int
}
