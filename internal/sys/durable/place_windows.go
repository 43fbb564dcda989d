package durable

import (
	"os"
	"syscall"
)

// PlaceOf has only the index of the file here.
func PlaceOf(path string) (Place, error) {
	file, err := os.Open(path)
	if err != nil {
		return Place{}, err
	}
	defer file.Close()
	var info syscall.ByHandleFileInformation
	err = syscall.GetFileInformationByHandle(syscall.Handle(file.Fd()), &info)
	return Place{Inode: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)}, err
}
