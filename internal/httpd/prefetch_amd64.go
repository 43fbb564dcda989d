package httpd

// prefetch asks for memory to be brought into the processor's cache. Any address is harmless.
func prefetch(address, size uintptr)
