package feeds

import "slices"

// retryPrice is how many reads earn one retry. So when mirrors are overloaded, retries add only a tenth to
// the load.
const retryPrice = 10

// reserve is the credit that is kept for reads that have failed. A client whose mirrors are all far away hedges
// every read, and would otherwise have no retry when one is needed. Below this, it has one hedge in each calm.
const reserve = 5 * retryPrice

// calm is how long a client must have gone without a retry, to have two that it has not earned.
const calm Millis = 1000

// rest is about how long reads pass over a mirror that has failed.
const rest Millis = 2000

// reading is the state of the rules for callers' reads.
type reading struct {
	forReads    []int    // all mirrors; only a failed read moves one, so a crowd's reads stay spread through restarts
	restedAt    []Millis // by mirror
	paidAt      Millis   // see readDial
	retriedAt   Millis   // see calm
	retryCredit int      // see retryPrice
}

// mostCredit is what a client begins with, and the most that it can save up. It lets one read try every mirror,
// and it covers the reads that are on their way when two of the client's mirrors hang.
func (m *Machine) mostCredit() int { return retryPrice * (m.config.Mirrors + 20) }

// read picks the mirror for a read that has failed at the tried ones, unless it should give up.
func (m *Machine) read(tried []int, hedge bool) {
	// Mirrors whose feeds work come first, and then those that are being dialled. Otherwise the
	// order stays, so that reads do not return to a mirror that failed one while another serves them.
	class := func(mirror int) int {
		if f := m.feeds[mirror]; f.works() {
			return 0
		} else if f.stream != nil {
			return 1
		}
		return 2
	}
	order := slices.DeleteFunc(slices.Clone(m.forReads), func(mirror int) bool { return slices.Contains(tried, mirror) })
	slices.SortStableFunc(order, func(a, b int) int { return class(a) - class(b) })
	// A client that seldom reads earns little, and would have no retry for the next failure, an hour later.
	if m.now-m.retriedAt >= calm {
		m.retryCredit = max(m.retryCredit, kept*retryPrice)
	}
	// A hung mirror's stream is given up only after seconds. If reads went there until then, they would use up
	// the retries, and fail. So a mirror that has just failed is passed over, unless all have.
	failed := func(mirror int) bool { return m.restedAt[mirror] > m.now }
	at := slices.IndexFunc(order, func(mirror int) bool { return !failed(mirror) })
	switch {
	case len(tried) == 0:
		m.retryCredit = min(m.retryCredit+1, m.mostCredit())
	case m.retryCredit < retryPrice && !hedge && at >= 0 && slices.ContainsFunc(tried, failed):
		// To go from a mirror that has failed to one that has not needs no credit. If all fail, there is no such move.
	case len(order) == 0 || m.retryCredit < retryPrice:
		return
	case !hedge || m.retryCredit > reserve:
		m.retryCredit, m.retriedAt = m.retryCredit-retryPrice, m.now
	case m.now-m.retriedAt >= calm:
		m.retriedAt = m.now
	default:
		return
	}
	m.actions = append(m.actions, Action{Kind: ReadFrom, Mirror: order[max(0, at)]})
}

func (m *Machine) readFailed(mirror int) {
	m.restedAt[mirror] = m.now + m.about(rest)
	at := slices.Index(m.forReads, mirror)
	m.forReads = append(slices.Delete(m.forReads, at, at+1), mirror)
}

// readDialGap is how often a client that only reads may open a connection.
const readDialGap Millis = 500

// readDialEvery is how often a client that waits for rounds may open a connection for reads. Mirrors that are sized
// for a crowd can sign about one handshake for each client in 2 s, and streams must find most of that free.
const readDialEvery Millis = 4000

// readDial lets a read open a connection if its budget allows. Slow mirrors would otherwise be sent a handshake for
// every read, each as costly as thirty reads, and those connections would take the places of streams.
//
// A client that waits for rounds may save up two handshakes, and a third once a stream has spoken. So a crowd that
// starts together gets its streams first. A client that only reads may try every mirror at once, and so may
// an urgent read, which leaves the budget in debt.
func (m *Machine) readDial(urgent bool) {
	price, saved := readDialGap, m.config.Mirrors+kept
	if m.wanted {
		price = readDialEvery
	}
	if m.wanted && !urgent {
		saved = kept + min(1, m.count((*feed).hasSpoken))
	}
	if pause := m.paidAt - m.now - Millis(saved-1)*price; pause > 0 {
		m.actions = append(m.actions, Action{Kind: ReadWait, Pause: min(pause, readDialGap)})
		return
	}
	m.paidAt = max(m.paidAt, m.now) + price
}
