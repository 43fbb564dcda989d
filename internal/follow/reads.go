package follow

import "slices"

// retryPrice is how many reads earn one retry. So when mirrors are overloaded, retries add only a tenth to
// the load.
const retryPrice = 10

// mostCredit is what a client begins with, and the most that it can save up. It lets one read try every mirror,
// and it covers the reads that are on their way when both of the client's mirrors hang.
func (m *Machine) mostCredit() int { return retryPrice * (m.config.Mirrors + 20) }

// read picks the mirror for a read that has failed at the tried ones, unless it should give up.
func (m *Machine) read(tried []int) {
	var order []int
	for _, s := range m.streams {
		order = append(order, s.mirror)
	}
	order = slices.DeleteFunc(append(order, m.queue...), func(mirror int) bool { return slices.Contains(tried, mirror) })
	if len(tried) == 0 {
		m.retryCredit = min(m.retryCredit+1, m.mostCredit())
	} else if len(order) > 0 && m.retryCredit >= retryPrice {
		m.retryCredit -= retryPrice
	} else {
		return
	}
	// A hung mirror's stream is given up only after seconds. If reads went there until then, they would use up
	// the retries, and fail. So a mirror that has just failed is passed over, unless all have.
	at := max(0, slices.IndexFunc(order, func(mirror int) bool { return m.rested[mirror] <= m.now }))
	m.actions = append(m.actions, Action{Kind: ReadFrom, Mirror: order[at]})
}

// burst is how many handshakes, for streams and reads together, may begin before a read's must wait. It lets a new
// client's first read try every mirror.
func (m *Machine) burst() Millis { return Millis(m.config.Mirrors + kept) }

// chargeHandshake draws on the one budget for handshakes, which gains one in each dialGap. Streams draw on it
// without waiting, so that a busy reader cannot make its own rounds late.
func (m *Machine) chargeHandshake() {
	m.paidAt = min(max(m.paidAt, m.now)+dialGap, m.now+m.burst()*dialGap)
}

// readDial lets a read open a connection if the budget allows. Without that, mirrors that are slow or full would
// be sent a handshake for every read, and each costs them as much as thirty reads.
func (m *Machine) readDial() {
	if pause := m.paidAt - m.now - (m.burst()-1)*dialGap; pause > 0 {
		m.actions = append(m.actions, Action{Kind: ReadWait, Pause: pause})
		return
	}
	m.chargeHandshake()
}
