package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/game"
	"tallyglass.example/tallyglass/internal/cli"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

func matchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "match",
		Short: "Commit to a match with hidden cards, or accept a commitment",
		Long: `A server commits to a secret and a coming round, and each player accepts that.
The server then deals with "tallyglass game ... --commitment --key --secret".
Afterwards it reveals the secret, and each player deals again with
"tallyglass game ... --accepted --secret".

Exit status 1 means that a commitment or a secret is false, or came too late.`,
	}
	cmd.AddCommand(matchKeyCommand(), matchCommitCommand(), matchAcceptCommand(), matchCompareCommand())
	return withSubcommandsOnly(cmd)
}

func addServerKeyFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "key", "server.key", "the game server's secret key `FILE`")
}

func addAgreedFlags(cmd *cobra.Command, agreed *game.Agreed) {
	cmd.Flags().StringVar(&agreed.Name, "name", "", "the match's `NAME`, which its server never uses twice")
	cmd.Flags().StringVar(&agreed.Terms, "terms", "", "a `TEXT` with the players, their seats, the stakes and the rules")
	cmd.MarkFlagRequired("name")
	cmd.MarkFlagRequired("terms")
}

func matchKeyCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "key",
		Short: "Print a game server's public key, and make the key if there is none",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var seed beacon.Hash
			rand.Read(seed[:])
			if err := writeSecret(path, seed); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			server, err := readServer(path)
			if err == nil {
				err = cli.PrintResult(cmd, cli.Object{"key": server.Key()}, fmt.Sprintln(server.Key()))
			}
			return err
		},
	}
	addServerKeyFlag(cmd, &path)
	cli.AddJSONFlag(cmd)
	return cmd
}

func matchCommitCommand() *cobra.Command {
	var s cli.Servers
	var agreed game.Agreed
	var key, secretPath string
	cmd := &cobra.Command{
		Use:   "commit --url URL --chain HASH --name NAME --terms TEXT --secret FILE",
		Short: "Make a match's secret, and print the commitment to send to its players",
		Args:  cobra.NoArgs,
	}
	s.AddFlags(cmd)
	addServerKeyFlag(cmd, &key)
	cli.AddAlwaysJSONFlag(cmd)
	addAgreedFlags(cmd, &agreed)
	cmd.Flags().StringVar(&secretPath, "secret", "", "the new `FILE` for the secret, to reveal after the match")
	cmd.MarkFlagRequired("secret")
	delivery := cmd.Flags().Duration("delivery", 3*time.Second, "how long the players have to accept the commitment")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		server, err := readServer(key)
		if err != nil {
			return err
		}
		c, err := s.Dial(cmd.Context())
		if err != nil {
			return err
		}
		commitment, secret, err := server.Commit(c.Chain(), agreed.Name, agreed.Terms, *delivery)
		if err != nil {
			return err
		}
		if err := writeSecret(secretPath, secret); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s exists, and may be another match's secret; name a new file with --secret", secretPath)
		} else if err != nil {
			return err
		}
		_, err = cmd.OutOrStdout().Write(commitment.JSON())
		return err
	}
	return cmd
}

func matchAcceptCommand() *cobra.Command {
	var s cli.Servers
	var agreed game.Agreed
	cmd := &cobra.Command{
		Use:   "accept --url URL --chain HASH --server KEY --name NAME --terms TEXT COMMITMENT",
		Short: "Check that a commitment is as agreed and in time, and print the accepted match to keep",
		Args:  cli.OneFile("commitment"),
	}
	s.AddFlags(cmd)
	addAgreedFlags(cmd, &agreed)
	cli.AddAlwaysJSONFlag(cmd)
	server := cmd.Flags().String("server", "", "the game server's public `KEY`, which you had beforehand")
	cmd.MarkFlagRequired("server")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := agreed.Server.UnmarshalText([]byte(*server)); err != nil {
			return fmt.Errorf("--server: %w", err)
		}
		commitment, err := cli.ReadDocument(args[0])
		if err != nil {
			return err
		}
		if _, err := game.ParseCommitment(commitment); err != nil {
			return cli.FileVerdict(args[0], err)
		}
		c, err := s.Dial(cmd.Context())
		if err != nil {
			return err
		}
		match, err := game.Accept(cmd.Context(), c, commitment, agreed)
		if errors.Is(err, game.ErrTooLate) {
			return cli.Invalid(err)
		} else if err != nil {
			return cli.Verdict(err)
		}
		_, err = cmd.OutOrStdout().Write(match.Save())
		return err
	}
	return cmd
}

func matchCompareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "compare ACCEPTED COMMITMENT",
		Short:  "Check that another player's commitment is the one that you accepted, and print its ID",
		Args:   cobra.ExactArgs(2),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			match, err := readAccepted(args[0])
			if err != nil {
				return err
			}
			theirs, err := cli.ReadDocument(args[1])
			if err != nil {
				return err
			}
			if err := match.Compare(theirs); err != nil {
				return cli.FileVerdict(args[1], err)
			}
			id := fmt.Sprint(match.Commitment().ID())
			return cli.PrintResult(cmd, cli.Object{"id": id}, id+"\n")
		},
	}
	cli.AddJSONFlag(cmd)
	return cmd
}

// matchFiles are the flags with which a game's results come from a match, and not from a round alone.
type matchFiles struct{ accepted, commitment, key, secret string }

func (f *matchFiles) addMatchFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.accepted, "accepted", "", "as a player, check the match in this `FILE` from \"match accept\"")
	cmd.Flags().StringVar(&f.commitment, "commitment", "", "as its server, deal the match in this `FILE`")
	cmd.Flags().StringVar(&f.secret, "secret", "", "the `FILE` with the match's secret")
	addServerKeyFlag(cmd, &f.key)
}

// An opener gives a match's source, once it has the round.
type opener func(*beacon.Round) (game.Source, error)

// readMatch returns no commitment if no match is named.
func (f *matchFiles) readMatch() (*game.Commitment, opener, error) {
	if f.accepted == "" && f.commitment == "" {
		return nil, nil, nil
	} else if f.secret == "" {
		return nil, nil, errors.New("name the file with the match's secret with --secret")
	}
	secret, err := readSecret(f.secret)
	if err != nil {
		return nil, nil, err
	}
	if f.accepted != "" {
		match, err := readAccepted(f.accepted)
		if err != nil {
			return nil, nil, err
		}
		return match.Commitment(), func(r *beacon.Round) (game.Source, error) { return match.Check(r, secret) }, nil
	}
	server, err := readServer(f.key)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; a player gives --accepted in place of --commitment", err)
	}
	data, err := cli.ReadDocument(f.commitment)
	if err != nil {
		return nil, nil, err
	}
	c, err := game.ParseCommitment(data)
	if err != nil {
		return nil, nil, cli.FileVerdict(f.commitment, err)
	}
	return c, func(r *beacon.Round) (game.Source, error) { return server.Deal(c, r, secret) }, nil
}

func readAccepted(path string) (*game.Match, error) {
	data, err := cli.ReadDocument(path)
	if err != nil {
		return nil, err
	}
	match, err := game.Restore(data)
	if err != nil {
		return nil, fmt.Errorf(`%s: %w; give what "tallyglass match accept" printed`, path, err)
	}
	return match, nil
}

func readServer(path string) (*game.Server, error) {
	seed, err := readSecret(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf(`%w; "tallyglass match key" makes a server's key`, err)
	}
	return game.NewServer(seed), err
}

func writeSecret(path string, secret beacon.Hash) error {
	return durable.CreateWhole(path, fmt.Appendln(nil, secret), 0o600)
}

func readSecret(path string) (secret beacon.Hash, err error) {
	data, err := os.ReadFile(path)
	if err == nil && secret.UnmarshalText(bytes.TrimSpace(data)) != nil { // whose error could quote the secret
		err = fmt.Errorf("%s does not hold 64 lower-case hexadecimal digits", path)
	}
	return secret, err
}
