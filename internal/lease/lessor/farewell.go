package lessor

import (
	"slices"
	"time"

	"tallyglass.example/tallyglass/internal/lease"
	"tallyglass.example/tallyglass/internal/lease/udp"
)

// farewellTime is for how long farewells may put a stop off.
const farewellTime = time.Second

// sayFarewell tells the holders that their leases end, in order of rank. The next run will not know them.
func (s *server) sayFarewell(write func([]udp.Datagram) (refused int)) {
	began := s.age()
	for slots := range slices.Chunk(s.table.order(nil, began), udp.Batch) {
		if s.age()-began >= farewellTime {
			return
		}
		write(s.table.farewells(slots))
	}
}

func (t *table) farewells(slots []uint32) (batch []udp.Datagram) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, i := range slots {
		if s := t.slot(i); s.ends != 0 {
			data := lease.Farewell(s.token).Append(nil)
			batch = append(batch, udp.Datagram{Remote: s.remote(), Local: t.locals[s.local], Data: data})
		}
	}
	return batch
}
