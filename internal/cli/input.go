package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/upstream"
)

// This file reads the flags, arguments and files that several commands take.

// ByteOrderMark is what some editors put before a document that they save.
const ByteOrderMark = "\ufeff"

func ChainFlag(text string) (hash spec.Hash, err error) {
	if text == "" {
		return hash, errors.New("give the chain's hash with --chain; take it from the beacon's operators, not from a mirror")
	}
	if err := hash.UnmarshalText([]byte(text)); err != nil {
		return hash, fmt.Errorf("--chain: %w", err)
	}
	return hash, nil
}

const OrganiserHelp = "the public `KEY` of an organiser whose draws and slips go before all others; repeat it"

func OrganisersFlag(texts []string) ([]spec.Hash, error) {
	keys := make([]spec.Hash, len(texts))
	for i, text := range texts {
		if keys[i].UnmarshalText([]byte(text)) != nil {
			return nil, fmt.Errorf("--organiser takes a public key of 64 hexadecimal digits, not %.80q", text)
		}
	}
	return keys, nil
}

func ProxiesFlag(texts []string) (proxies []netip.Prefix, err error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if address, notAddress := netip.ParseAddr(text); notAddress == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil || network.Addr().Is4In6() {
			return nil, fmt.Errorf("--proxy takes an IP address or a network, such as 127.0.0.1 or 10.0.0.0/24, not %.80q", text)
		} else if network.Bits() == 0 {
			return nil, fmt.Errorf("--proxy %s would let anybody pass for any network; name only your own proxies", text)
		}
		proxies = append(proxies, network)
	}
	return proxies, nil
}

func RoundArgument(text string) (uint64, error) {
	round, err := strconv.ParseUint(text, 10, 64)
	if err != nil || round == 0 {
		return 0, fmt.Errorf("a round is a number from 1 up, not %q", text)
	}
	return round, nil
}

// OneFile wants a single argument, and says what it is for.
func OneFile(what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("name one %s; see %q", what, cmd.CommandPath()+" --help")
		}
		return nil
	}
}

// AddressFlag checks an address that is always listened on. An empty one would
// not turn it off, as with --metrics, but open some port on every interface.
func AddressFlag(flag, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("%s takes an address such as 127.0.0.1:8080 or :8080, not %q", flag, address)
	}
	return nil
}

// ServersFlag checks the URLs that were given for a flag.
func ServersFlag(flag string, urls []string) (servers []*upstream.Server, err error) {
	for _, url := range urls {
		s, err := upstream.New(url)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		servers = append(servers, s)
	}
	return servers, nil
}

// OpenInput opens a file, or standard input for "-".
func OpenInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// ReadDocument reads a JSON document from a file, or from standard input for "-".
func ReadDocument(path string) ([]byte, error) {
	const limit = 512 << 20 // the shares of the largest committee fit
	in, err := OpenInput(path)
	if err != nil {
		return nil, err
	}
	if in != os.Stdin { // which a command line may name twice
		defer in.Close()
	}
	data, err := io.ReadAll(io.LimitReader(in, limit))
	if len(data) == limit {
		return nil, fmt.Errorf("%s is over 512 MiB, which is more than tallyglass reads", path)
	}
	return bytes.TrimPrefix(data, []byte(ByteOrderMark)), err
}

// TrustedGenesis reads --genesis and, if pinned, holds it to the hash in --chain.
func TrustedGenesis(path, hash string, pinned bool) (*spec.Chain, error) {
	if path == "" {
		return nil, errors.New(`name the chain's genesis with --genesis; "tallyglass get --info" prints it`)
	}
	data, err := ReadDocument(path)
	if err != nil {
		return nil, err
	}
	chain, err := spec.ParseInfo(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; --genesis takes the body of /v1/info", path, err)
	}
	if !pinned {
		return chain, nil
	}
	want, err := ChainFlag(hash)
	if err == nil && chain.Hash() != want {
		err = fmt.Errorf("%s is the genesis of chain %v, not of --chain; fetch the right one", path, chain.Hash())
	}
	return chain, err
}

func AddLineageFlag(cmd *cobra.Command) {
	cmd.Flags().String("lineage", "", "the chain's lineage `FILE`, as saved by \"tallyglass get --lineage\"")
}

// ExtendByFlag extends a chain by the file in --lineage, if that is given.
func ExtendByFlag(cmd *cobra.Command, chain *spec.Chain) error {
	if flag := cmd.Flags().Lookup("lineage"); flag.Changed {
		return readLineage(chain, flag.Value.String())
	}
	return nil
}

func readLineage(chain *spec.Chain, path string) error {
	data, err := ReadDocument(path)
	if err != nil {
		return err
	}
	if _, err := chain.VerifyLineage(data); err != nil {
		return FileVerdict(path, err)
	}
	return nil
}

// Offline lets Ctrl-C end a command at once. It has nothing to wind down, and
// may be blocked on its input.
func Offline(*cobra.Command, []string) { signal.Reset(os.Interrupt, syscall.SIGTERM) }
