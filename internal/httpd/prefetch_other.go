//go:build !amd64

package httpd

func prefetch(_, _ uintptr) {}
