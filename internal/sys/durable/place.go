package durable

// A Place is where a file or folder is. A rename or a reboot keeps its inode and birth, and no copy of files does.
type Place struct {
	Inode uint64
	Born  int64  // in nanoseconds, or 0 if the system does not tell
	Mount string // the boot and the device, or empty
}
