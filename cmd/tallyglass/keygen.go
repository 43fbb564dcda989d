package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/ops/ceremony"
)

type keygenFlags struct {
	keyfolder.Holder
	dir, operator, join string
	rehearsal           bool
}

func keygenCommand() *cobra.Command {
	var f keygenFlags
	cmd := &cobra.Command{
		Use:   "keygen --keys DIR --name NAME --address HOST:PORT --operator FILE.pub",
		Short: "Make one member's keys",
		Long: `Make one member's node keys, on the server that will use them. First make an operator
key on a machine that has no network, with "tallyglass keygen operator".

The folder gets three files:
  secret.key      the server's secret; back it up, and show it to nobody
  signing.record  what the member last signed; never restore it from a backup
  public.json     the member's card; sign it offline, and send that to the other operators

Keep the folder apart from the member's --dir. Nothing is ever overwritten.
For a member that has a seat already, use "tallyglass renew" instead.`,
		Example: "  tallyglass keygen --keys keys --name alice --address beacon.alice.example:7400 --operator operator.pub",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "keys", "", "the `folder` to make the keys in")
	flags.StringVar(&f.Name, "name", "", "the member's `name`: a-z, 0-9, '.' and '-'")
	flags.StringVar(&f.Address, "address", "",
		"the `host:port` at which other members reach this one; it can change later")
	flags.StringVar(&f.operator, "operator", "", "the public half of the operator key, as a `file`")
	flags.StringVar(&f.join, "join", "", "the genesis `file` of a running chain to join (default: a new ceremony)")
	// A rehearsal makes a card in one command in place of three. It is off because it leaves the operator key on the
	// server, where a thief would get it too. Turn it on only for a beacon that nobody relies on. See
	// journal/operator-commands.md.
	flags.BoolVar(&f.rehearsal, "rehearsal", false,
		"for trying things out: make the operator key in the same folder, and sign the card at once")
	for _, flag := range []string{"keys", "name", "address"} {
		cmd.MarkFlagRequired(flag)
	}
	cmd.MarkFlagsMutuallyExclusive("operator", "rehearsal")
	cli.AddJSONFlag(cmd)
	cmd.AddCommand(keygenOperatorCommand())
	return cmd
}

func (f *keygenFlags) run(cmd *cobra.Command) (err error) {
	switch {
	case f.operator == "" && !f.rehearsal:
		return errors.New(`give --operator the .pub file that "tallyglass keygen operator" makes on an offline machine`)
	case !f.rehearsal:
		f.Operator, err = keyfolder.LoadOperatorPublic(f.operator)
		if err != nil {
			return err
		}
	}
	if cmd.Flags().Changed("join") {
		chain, err := ceremony.LoadGenesis(f.join)
		if err != nil {
			return fmt.Errorf("--join: %w", err)
		}
		f.Chain = chain.Hash()
	}
	card, err := f.Keygen(f.dir)
	if err != nil {
		return err
	}
	next := fmt.Sprintf("Back up %s, and keep it secret.\nTake %s to the offline machine, for \"tallyglass sign\".\n",
		keyfolder.SeedPath(f.dir), keyfolder.CardPath(f.dir))
	if f.rehearsal {
		next = fmt.Sprintf("Send %s to the other operators.\n", keyfolder.CardPath(f.dir))
	}
	id := card.Fingerprint()
	return cli.PrintResult(cmd, cli.Object{"member": f.Name, "fingerprint": id, "card": keyfolder.CardPath(f.dir),
		"secret_file": keyfolder.SeedPath(f.dir)}, fmt.Sprintf("member       %s\nfingerprint  %s\n%s", f.Name, id, next))
}

func keygenOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "operator FILE.key",
		Short: "Make an operator key, offline",
		Long: `Make an operator key, and its public half in FILE.pub. Do this on a machine that
has no network. The key signs for a seat's node keys, and votes on motions. So whoever
holds it holds the seat, and it should never be on the server.`,
		Example: "  tallyglass keygen operator operator.key",
		Args:    cli.OneFile("file for the key"),
		PreRun:  cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			public, err := keyfolder.CreateOperatorPair(args[0])
			if err != nil {
				return err
			}
			text := fmt.Sprintf("operator key  %x\nKeep %s offline, with a backup in another place. "+
				"Take only %s to the server.\n", []byte(public), args[0], keyfolder.PublicPath(args[0]))
			return cli.PrintResult(cmd,
				cli.Object{"operator_key": fmt.Sprintf("%x", []byte(public)), "public_file": keyfolder.PublicPath(args[0])}, text)
		},
	}
	cli.AddJSONFlag(cmd)
	return cmd
}
