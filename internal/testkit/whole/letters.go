package whole

import "tallyglass.example/tallyglass/internal/member/peer/wire"

// Contents returns what a message's sender says in it: the messages of its own letters, or else just that message.
func Contents(m wire.Message) (contents []wire.Message) {
	own, ok := m.(*wire.Letters)
	if !ok {
		return []wire.Message{m}
	}
	for _, l := range own.Letters {
		if inner, err := wire.Parse(l.Message); err == nil {
			contents = append(contents, inner)
		}
	}
	return contents
}
