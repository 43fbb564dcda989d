package clients

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"sync/atomic"
	"syscall"
)

// cutConnections ends every TCP connection of this process, as a restarted load balancer
// would. It goes behind the clients' backs, so that they keep their default transport.
func cutConnections() {
	files, _ := os.ReadDir("/dev/fd")
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		switch peer, _ := syscall.Getpeername(fd); peer.(type) {
		case *syscall.SockaddrInet4, *syscall.SockaddrInet6:
			_ = syscall.Shutdown(fd, syscall.SHUT_RDWR) // it may have closed since
		}
	}
}

// CountHandshakes adds to count each TLS handshake that a shipped client completes, resumed or not.
// It too goes behind the client's back, so call it before the client is used.
func CountHandshakes(client Client, count *atomic.Int64) error {
	field := reflect.ValueOf(client).Elem().FieldByName("http")
	if !field.IsValid() || field.Type() != reflect.TypeFor[*http.Client]() {
		return errors.New("cannot count handshakes, since the client has no field http")
	}
	// The client may have its own rules for connections in front of the transport.
	field = reflect.ValueOf((*http.Client)(field.UnsafePointer()).Transport)
	if field.Type() != reflect.TypeFor[*http.Transport]() {
		field = field.Elem().FieldByName("transport")
	}
	if !field.IsValid() || field.Type() != reflect.TypeFor[*http.Transport]() {
		return errors.New("cannot count handshakes, since the client has an unknown transport")
	}
	transport := (*http.Transport)(field.UnsafePointer())
	transport.TLSClientConfig.VerifyConnection = func(tls.ConnectionState) error {
		count.Add(1)
		return nil
	}
	return nil
}
