package game

import (
	"errors"
	"fmt"
	"strings"
)

const maxWeightSize = 40

var errTotal = errors.New(
	"without their decimal points the weights add up to over 2^53 − 1; round them to fewer digits")

// wholeWeights returns the least whole numbers that are in the same proportion as some decimal ones.
func wholeWeights(weights []string) (whole []uint64, total uint64, err error) {
	if len(weights) > MaxCount {
		return nil, 0, fmt.Errorf("a pick has at most %d weights, not %d", MaxCount, len(weights))
	}
	places := 0
	for _, weight := range weights {
		if !isDecimal(weight) {
			return nil, 0, fmt.Errorf("a weight is a number such as 3 or 79.4, of at most %d characters, not %.50q",
				maxWeightSize, weight)
		}
		_, fraction, _ := strings.Cut(weight, ".")
		places = max(places, len(strings.TrimRight(fraction, "0")))
	}
	whole = make([]uint64, len(weights))
	var divisor uint64
	for i, weight := range weights {
		whole[i] = shift(weight, places)
		total += whole[i]
		if total > maxBound {
			return nil, 0, errTotal
		}
		divisor = gcd(whole[i], divisor)
	}
	if total == 0 {
		return nil, 0, errors.New("a pick needs a weight that is above 0")
	}
	for i := range whole {
		whole[i] /= divisor
	}
	return whole, total / divisor, nil
}

func isDecimal(text string) bool {
	units, fraction, hasPoint := strings.Cut(text, ".")
	return len(text) <= maxWeightSize && isDigits(units) && (units == "0" || units[0] != '0') &&
		(!hasPoint || isDigits(fraction))
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// shift multiplies a decimal number by 10^places, which must make it whole. It stops counting at maxBound + 1.
func shift(decimal string, places int) (whole uint64) {
	units, fraction, _ := strings.Cut(decimal, ".")
	for _, digit := range []byte(units) {
		whole = min(10*whole+uint64(digit-'0'), maxBound+1)
	}
	for place := range places {
		whole *= 10
		if place < len(fraction) {
			whole += uint64(fraction[place] - '0')
		}
		whole = min(whole, maxBound+1)
	}
	return whole
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// holderOf returns the position that holds a ticket, when each holds as many as its weight.
func holderOf(ticket uint64, weights []uint64) (position int) {
	for ticket >= weights[position] {
		ticket -= weights[position]
		position++
	}
	return position
}
