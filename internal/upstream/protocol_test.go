package upstream

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAServerThatOffersHTTP2IsReadWithoutIt(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, r.Proto)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	s, _ := New(server.URL)
	defer s.Close()
	s.http.Transport.(*http.Transport).TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	if body, err := s.get(t.Context(), "/", 0, 100); string(body) != "HTTP/1.1" {
		t.Errorf("it spoke %q (error: %v)", body, err)
	}
}
