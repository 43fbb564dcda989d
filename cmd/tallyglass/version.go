package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/sys/version"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print this release, and the formats that it understands",
		Long: "Releases with the same wire version can run side by side. " +
			"Those with the same disk format can replace each other.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return printResult(cmd, object{"release": version.String(), "wire": version.Wire, "disk": version.Disk,
				"go": runtime.Version(), "platform": platform},
				fmt.Sprintf("tallyglass %s (wire %d, disk %d, %s, %s)\n",
					version.String(), version.Wire, version.Disk, runtime.Version(), platform))
		},
	}
	addJSONFlag(cmd)
	return cmd
}
