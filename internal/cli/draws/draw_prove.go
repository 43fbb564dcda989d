package draws

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/draw/importer"
	"tallyglass.example/tallyglass/internal/calls"
	"tallyglass.example/tallyglass/internal/cli"
)

type proveFlags struct {
	list         listFlags
	name, ticket string
	index        string
	all          bool
}

func drawProveCommand() *cobra.Command {
	var f proveFlags
	cmd := &cobra.Command{
		Use:   "prove (--entrants FILE | --bets FILE) (--name NAME | --ticket TICKET | --all) plan.json",
		Short: "Print the proof that an entrant or bet is on the list, which names no other",
		Long: `Prove prints a proof for "draw check" or the page. With --all it prints every proof,
one on each line and in the list's order, and each line is a whole file for its holder.`,
		Args:   cli.OneFile("plan"),
		PreRun: cli.Offline,
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.run(args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f.list.addQuietFlags(cmd)
	cmd.Flags().StringVar(&f.name, "name", "", "the entrant's `NAME`, or the whole line of a bet")
	cmd.Flags().StringVar(&f.ticket, "ticket", "", "or a bet's `TICKET`, which is the first word of its line")
	cmd.Flags().BoolVar(&f.all, "all", false, "or everybody on the list")
	addIndexFlag(cmd, &f.index)
	cli.AddAlwaysJSONFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("entrants", "bets", "index")
	cmd.MarkFlagsMutuallyExclusive("name", "ticket", "all")
	return cmd
}

func (f *proveFlags) run(path string, stdout, stderr io.Writer) error {
	if f.name == "" && f.ticket == "" && !f.all {
		return errors.New("name the entrant with --name, exactly as on the list, or give --ticket or --all")
	} else if f.index != "" && f.ticket == "" {
		return errNoTicket
	}
	plan, list, err := readPlan(path, &f.list, stderr)
	var proofs []*draw.Proof
	switch {
	case err != nil:
	case f.index != "":
		proofs, err = proveFromIndex(f.index, plan, f.ticket)
	case list == nil && plan.Entrants != nil:
		err = errNoBets
	case f.all:
		return plan.WriteProofs(stdout, list)
	case f.ticket == "":
		proofs, err = proveName(plan, list, f.name)
	case !drawsNumbers(plan.Method) || list == nil:
		err = errors.New("--ticket finds a bet, and this plan binds none")
	default:
		proofs, err = importer.ProveBets(plan, list, f.ticket)
	}
	for i := 0; i < len(proofs) && err == nil; i++ {
		_, err = stdout.Write(proofs[i].JSON())
	}
	return err
}

func proveName(plan *draw.Plan, list *draw.List, name string) ([]*draw.Proof, error) {
	proof, err := plan.Prove(list, name)
	if errors.Is(err, draw.ErrNotListed) { // the import may have tidied it
		proof, err = plan.Prove(list, importer.Tidy(name))
	}
	return []*draw.Proof{proof}, err
}

func drawCheckCommand() *cobra.Command {
	var from cli.Servers
	var id, published, name string
	cmd := &cobra.Command{
		Use:   "check --chain HASH (--draw ID --url URL | --plan HASH) (proof.json | --name NAME hidden.json)",
		Short: "Check a proof of entry or of a bet, or look a name up in a hidden list",
		Long: `An ID does not fix the list, so with --draw, check asks the mirrors which plan is
registered for it. To check offline, give --plan the hash that "draw find" shows,
or the one that the organiser of an unregistered draw has published.`,
		Args: cli.OneFile("proof"),
		RunE: func(cmd *cobra.Command, args []string) error {
			trust, err := trustPlan(cmd, from, id, published)
			if err != nil {
				return err
			}
			cli.Offline(cmd, args)
			data, err := cli.ReadDocument(args[0])
			if err != nil {
				return err
			}
			proofs, err := findEntries(data, trust, name)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			p := proofs[0]
			if cli.WantsJSON(cmd) {
				value := calls.PlanValues(&p.Plan)
				value["listed"], value["name"], value["position"], value["weight"] = true, p.Name, p.Position, p.Weight
				var others []cli.Object
				for _, other := range proofs[1:] {
					others = append(others, cli.Object{"name": other.Name, "position": other.Position, "weight": other.Weight})
					value["others"] = others
				}
				return cli.PrintResult(cmd, value, "")
			}
			for _, p := range proofs {
				fmt.Fprintf(cmd.OutOrStdout(), "listed    %q is number %d on the list, with %d of its %d tickets\n",
					p.Name, p.Position+1, p.Weight, p.Plan.Entrants.Weight)
			}
			describePlan(cmd.OutOrStdout(), &p.Plan)
			if id != "" {
				fmt.Fprint(cmd.OutOrStdout(), "\n", readersRule)
			}
			fmt.Fprintln(cmd.OutOrStdout(), "\nThis does not show who else is on the list, who won, or that the draw was fair.")
			return nil
		},
	}
	from.AddFlags(cmd)
	cmd.Flags().StringVar(&id, "draw", "", "the draw's `ID`, as you had it before its closing time")
	cmd.Flags().StringVar(&published, "plan", "", "or the plan's `HASH`")
	cmd.MarkFlagsMutuallyExclusive("draw", "plan")
	cmd.MarkFlagsOneRequired("draw", "plan")
	cli.AddJSONFlag(cmd)
	cmd.Flags().StringVar(&name, "name", "", "the `NAME` to look up in a hidden list, exactly as it was entered")
	return cmd
}

// trustPlan returns a trust that has the plan's hash, which it looks up if it is given only the ID.
func trustPlan(cmd *cobra.Command, from cli.Servers, id, published string) (draw.Trust, error) {
	if parsed, err := beacon.ParseDrawID(id); err == nil && published == "" { // a bad one is refused below
		if err := from.Choose(from.ForID(cmd.Context(), parsed)); err != nil {
			return draw.Trust{}, err
		}
	}
	trust, err := readTrust(cmd, from.Chain, id, published)
	if err != nil || published != "" {
		return trust, err
	}
	c, err := from.Dial(cmd.Context())
	if err != nil {
		return trust, err
	}
	claim, _, err := lookUp(cmd.Context(), c, trust.Draw)
	if err == nil {
		trust.Plan = claim.Plan
	}
	return trust, err
}

// findEntries checks proofs of entry or, given a name, a hidden list. From that, the proof has no salt or path.
func findEntries(data []byte, trust draw.Trust, name string) ([]*draw.Proof, error) {
	if name == "" {
		p, err := draw.VerifyProofs(data, trust)
		if errors.Is(err, beacon.ErrMalformed) {
			err = fmt.Errorf("%w; if it is a hidden list, give the --name to look up", err)
		}
		return p, cli.Verdict(err)
	}
	hidden, err := draw.VerifyHiddenList(data, trust)
	if err != nil {
		return nil, cli.Verdict(err)
	}
	position, err := hidden.Find(name)
	if errors.Is(err, draw.ErrNotFound) {
		return nil, fmt.Errorf("%w; see that %q is spelled exactly as it was entered, "+
			"or ask the organiser for a proof of entry", err, name)
	} else if err != nil {
		return nil, cli.Verdict(err)
	}
	weight := hidden.Entries[position].Weight
	return []*draw.Proof{{Plan: hidden.Plan, Position: uint64(position), Name: name, Weight: weight}}, nil
}
