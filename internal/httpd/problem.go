package httpd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// A Problem is a refusal, served as in RFC 9457.
type Problem struct {
	Status  int
	Detail  string
	Retry   time.Duration  // 0 if asking again cannot help
	More    map[string]any // other members of the document
	Headers string         // other lines of the head, each with its CRLF
}

// Refuse returns a problem that asking again cannot mend.
func Refuse(status int, detail string) *Problem { return &Problem{Status: status, Detail: detail} }

// Later returns a problem that may be gone in a second.
func Later(status int, detail string) *Problem {
	return &Problem{Status: status, Detail: detail, Retry: time.Second}
}

var (
	errNotHTTP    = Refuse(http.StatusBadRequest, "that is not an HTTP/1 request")
	errBody       = Refuse(http.StatusBadRequest, "no request here has a body")
	errTooLong    = Refuse(http.StatusRequestHeaderFieldsTooLarge, "the address or the headers are too long, or too many")
	errTooSlow    = Refuse(http.StatusRequestTimeout, "the request took too long to arrive")
	errMethod     = Refuse(http.StatusMethodNotAllowed, "use GET or HEAD")
	errRate       = Later(http.StatusTooManyRequests, "this server takes few requests; read from a mirror")
	errPerAddress = Later(http.StatusTooManyRequests, "your address holds too many connections")
	errFull       = Later(http.StatusServiceUnavailable, "this server holds too many connections")
	errBusy       = Later(http.StatusServiceUnavailable, "this server is busy with other large or old reads")
)

func (p *Problem) Error() string { return p.Detail }

func (p *Problem) body() []byte {
	b, _ := json.Marshal(struct { // strings and a number cannot fail
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{http.StatusText(p.Status), p.Status, p.Detail})
	if len(p.More) > 0 { // join the two objects
		more, _ := json.Marshal(p.More)
		b = append(append(b[:len(b)-1], ','), more[1:]...)
	}
	return append(b, '\n')
}

func (c *Conn) refuse(p *Problem) {
	body, headers := p.body(), p.Headers
	if p.Retry > 0 {
		seconds := max(1, p.Retry/time.Second) // rounded down, so that an obedient client is never late
		headers += fmt.Sprintf("Retry-After: %d\r\nAccess-Control-Expose-Headers: Retry-After\r\n", seconds)
	} else if p == errMethod {
		headers += "Allow: " + methods + "\r\n"
	}
	c.Reply(p.Status, body, CacheNever, Content("application/problem+json", len(body)), headers)
}
