package bias

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"tallyglass.example/tallyglass/internal/ops/ceremony"
	"tallyglass.example/tallyglass/internal/spec"
)

func (r rate) String() string {
	if r.of == 0 {
		return "0 | |"
	}
	low, high := r.interval()
	return fmt.Sprintf("%d | %.4f | %.4f to %.4f", r.of, r.value(), low, high)
}

// Print writes the result as Markdown.
func (r *Result) Print(w io.Writer) {
	c, times := r.chain, func(what string) int { return len(r.chances[what]) }
	chains := fmt.Sprint("chain ", c.Hash())
	if r.pooled != nil {
		chains = fmt.Sprint(len(r.pooled), " networks side by side")
	}
	fmt.Fprintf(w, "Weakness: %s. %d members, %d colluding, %d rounds an epoch, %s form, period %v, %d epochs a block. Commit %s, %s.\n\n",
		r.Weakness, c.Size(), spec.Faults(c.Size()), c.RoundsPerEpoch, c.Form, c.Period(), c.EpochsPerBlock, r.Commit, chains)
	if r.pooled != nil {
		r.printNetworks(w)
	}
	fmt.Fprintln(w, "| | rounds | frequency | 95% interval | chances |\n| --- | --- | --- | --- | --- |")
	fmt.Fprintf(w, "| **the chosen bit** | %v | |\n", r.bit)
	for _, t := range []tactic{choose, abort, hide, cancel} {
		of := func(e event) int { return r.heights(e, t) }
		fmt.Fprintf(w, "| %s | %v | own block made at %d heights, aborted at %d, vouched for at %d, decided at %d |\n",
			t, r.byTactic[t], of(made), of(aborted), of(vouched), of(decided))
	}
	for _, t := range []tactic{withhold, corrupt, rush} {
		fmt.Fprintf(w, "| %s | %v | dissented in %d rounds |\n", t, r.byTactic[t], times("dissented "+string(t)))
	}
	fmt.Fprintf(w, "| right guesses from pooled keys | %v | %d logged before the due time |\n", r.guesses[guessByKeys], times("early keys"))
	fmt.Fprintf(w, "| right guesses from the epoch so far | %v | %d logged before the due time |\n", r.guesses[guessByEpoch], times("early epoch"))
	fmt.Fprintf(w, "| right guesses from early shares | %v | %d logged before the due time, and %d acted on |\n\n",
		r.guesses[guessByMasks], times("early masks"), times(string(rushedByMasks)))

	r.printHeights(w)
	if len(r.lags) > 0 {
		fmt.Fprintf(w, "- It computed the value of %d rounds, and %d times another was published. By its clock that came %v after the due time at the median, and %v at the earliest.\n",
			times(string(computed)), r.computed.of-r.computed.hits, r.lags[len(r.lags)/2].Round(time.Microsecond), r.lags[0])
	}
	r.printHeadStart(w)
	r.printOtherBits(w)
	r.printCost(w)
	fmt.Fprintln(w)
	for _, broken := range r.Broken() {
		fmt.Fprintf(w, "**Broken:** %s.\n", broken)
	}
	if err := r.Void(); err != nil {
		fmt.Fprintf(w, "**Void:** %v.\n", err)
	} else if r.Weakness != Sound {
		name, _ := r.gain()
		fmt.Fprintf(w, "**The control works:** %s is past %v.\n", name, controlsPass)
	} else if r.Broken() == nil {
		fmt.Fprintf(w, "**Every check holds.** The band for this length is 0.5 ± %.4f.\n", r.bit.allowed())
	}
}

func (r *Result) printHeights(w io.Writer) {
	c, times := r.chain, func(e event) int { return len(r.chances[string(e)]) }
	order := fmt.Sprintf("where chance gives %.1f", float64(r.blocks)*float64(spec.Faults(c.Size()))/float64(c.Size()))
	if r.Rigged {
		order = "because the order was rigged"
	}
	fmt.Fprintf(w, "- Of %d heights, a colluder had the first place at %d, %s.\n", r.blocks, times(cameFirst), order)
	fmt.Fprintf(w, "- The coalition helped an honest block at %d heights, and refused to at %d. "+
		"Its own vouched block beat an honest one at %d, and lost at %d.\n",
		times(helped), times(shunned), times(outdid), times(lost))
	fmt.Fprintf(w, "- It proposed at %d heights, voted against an honest proposal at %d, "+
		"and offered negated dealings at %d. A forgery was decided at %d.\n",
		times(proposed), times(vetoed), times(copied), times(forgery))
}

func (r *Result) printHeadStart(w io.Writer) {
	var rounds, unmasked float64
	for _, c := range r.costs {
		rounds, unmasked = rounds+c.Rounds, unmasked+c.Unmasked
	}
	fmt.Fprintf(w, "- Early shares reached the coalition in %d rounds. A member with a reader, on each host, opened %.0f of %.0f rounds with them.\n",
		r.guesses[guessByMasks].of, unmasked, rounds)
}

func (r *Result) printOtherBits(w io.Writer) {
	least, most, squares, outside := 1.0, 0.0, 0.0, 0
	for bit := 1; bit < 256; bit++ {
		var ones rate
		for _, value := range r.values {
			ones.add(value[bit/8]<<(bit%8)&0x80 != 0)
		}
		least, most, squares = min(least, ones.value()), max(most, ones.value()), squares+4*float64(ones.of)*math.Pow(ones.value()-0.5, 2)
		if math.Abs(ones.value()-0.5) > ones.allowed() {
			outside++
		}
	}
	fmt.Fprintf(w, "- The other 255 bits lie from %.4f to %.4f. Outside the band: %d, where chance gives 0.4. Their χ² is %.0f, where chance gives 255 ± 23.\n",
		least, most, outside, squares)
}

func (r *Result) printCost(w io.Writer) {
	var honest, coalition, members float64
	for _, c := range r.costs {
		honest, coalition, members = honest+c.Honest/c.Rounds, coalition+c.Coalition/c.Rounds, members+float64(c.Nodes)
	}
	coalition /= float64(max(1, len(r.pooled)))
	if members > 0 {
		fmt.Fprintf(w, "- CPU a round: %.1f ms an honest member (mean of %.0f), and %.1f ms the coalition and the tally. That makes %.2f core-hours.\n",
			1000*honest/members, members, 1000*coalition, (honest/members*float64(r.chain.Quorum())+coalition)*float64(r.Rounds)/3600)
	}
}

// Save writes the bits, a plot, the genesis and the sample of transcripts into a folder.
// Of several networks, the genesis and the sample are the first one's.
func (r *Result) Save(folder string) error {
	stem := filepath.Join(folder, fmt.Sprint("bias-", r.chain.Size()))
	bits := bytes.Repeat([]byte{'0'}, len(r.values))
	for i, value := range r.values {
		if wanted(value) {
			bits[i] = '1'
		}
	}
	err := errors.Join(os.MkdirAll(stem, 0o755), os.WriteFile(stem+".bits", bits, 0o644),
		os.WriteFile(stem+".svg", plot(bits), 0o644), os.WriteFile(ceremony.GenesisPath(stem), r.chain.Info(), 0o644))
	for _, path := range r.samples {
		data, errRead := os.ReadFile(path)
		err = errors.Join(err, errRead, os.WriteFile(filepath.Join(stem, filepath.Base(path)), data, 0o644))
	}
	return err
}

// plot draws the running frequency over the range that holds 95% of fair coins.
func plot(bits []byte) []byte {
	const left, width, middle, half, steps = 60, 640, 170, 140, 400
	allowed := rate{of: len(bits)}.allowed()
	y := func(offset float64) float64 { return middle - half*max(-1, min(1, offset/(4*allowed))) }
	var line, above, below string
	for step := 1; step <= steps; step++ {
		n := max(1, len(bits)*step/steps)
		x, fair := left+float64(width*step)/steps, 0.98/math.Sqrt(float64(n))
		line += fmt.Sprintf("%.1f,%.1f ", x, y(float64(bytes.Count(bits[:n], []byte{'1'}))/float64(n)-0.5))
		above, below = above+fmt.Sprintf("%.1f,%.1f ", x, y(fair)), fmt.Sprintf("%.1f,%.1f ", x, y(-fair))+below
	}
	svg := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 740 350" font-family="sans-serif" font-size="12">
<rect width="740" height="350" fill="white"/>
<text x="%d" y="18">Running frequency of the chosen bit, by round. Grey: 95%% of fair coins. Dashed: the band for the whole run.</text>
<polygon points="%s" fill="#e4e4e4"/>
`, left, above+below)
	for k := -4; k <= 4; k++ {
		offset, style := float64(k)*allowed, `stroke="#bbb" stroke-width="0.5"`
		if k*k == 1 {
			style = `stroke="#b00" stroke-dasharray="5"`
		}
		svg = fmt.Appendf(svg, `<path d="M%d %.1fh%d" %s/><text x="%d" y="%.1f" text-anchor="end">%.3f</text>`+"\n",
			left, y(offset), width, style, left-6, y(offset)+4, 0.5+offset)
	}
	for k := range 5 {
		svg = fmt.Appendf(svg, `<text x="%d" y="330" text-anchor="middle">%d</text>`+"\n", left+width*k/4, len(bits)*k/4)
	}
	return fmt.Appendf(svg, `<polyline points="%s" fill="none" stroke="#036" stroke-width="1.5"/>`+"\n</svg>\n", line)
}
