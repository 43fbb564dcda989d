package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/version"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print this release, and the formats that it understands",
		Long: "Releases with the same wire version can run side by side, if they speak the protocol in force. " +
			"Those with the same disk format can replace each other, as far as docs/UPGRADING.md allows.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return cli.PrintResult(cmd, cli.Object{"release": version.String(), "wire": version.Wire, "disk": version.Disk,
				"oldest_protocol": version.Oldest, "newest_protocol": version.Newest,
				"go": runtime.Version(), "platform": platform},
				fmt.Sprintf("tallyglass %s (wire %d, disk %d, %s, %s)\nIt speaks %s.\n",
					version.String(), version.Wire, version.Disk, runtime.Version(), platform,
					version.Range(version.Oldest, version.Newest)))
		},
	}
	cli.AddJSONFlag(cmd)
	return cmd
}
