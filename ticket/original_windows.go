package ticket

import (
	"os"
	"syscall"
)

func placeOf(dir string) (place, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return place{}, err
	}
	defer folder.Close()
	var info syscall.ByHandleFileInformation
	err = syscall.GetFileInformationByHandle(syscall.Handle(folder.Fd()), &info)
	return place{inode: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)}, err
}
