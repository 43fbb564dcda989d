// Highcard plays one match with hidden cards: two players get three cards each, and the
// highest card wins. The dealer and the players share this process, but only what would
// cross a network passes between them.
//
//	go run ./examples/highcard -url $URL -chain $CHAIN
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/client"
	"tallyglass.example/tallyglass/game"
)

// The terms fix everything that the dealer could otherwise choose after the round.
const terms = "High card, version 1. Ann has seat 0 and Bob seat 1. " +
	`Seat s gets cards 3s to 3s+2 of a shuffle of 52 with the label "deck". The highest number wins.`

// hands is the rule of the deal. The dealer and each player run the same code.
func hands(source game.Source) ([2][]int, error) {
	deck, err := source.Shuffle("deck", 52)
	if err != nil {
		return [2][]int{}, err
	}
	return [2][]int{deck[:3], deck[3:6]}, nil
}

func show(hand []int) (cards []string) {
	for _, card := range hand {
		cards = append(cards, string("23456789TJQKA"[card/4])+string("cdhs"[card%4]))
	}
	return cards
}

func main() {
	var chain beacon.Hash
	flag.TextVar(&chain, "chain", chain, "the chain's hash")
	url := flag.String("url", "", "a mirror's URL")
	cheat := flag.String("cheat", "", "see the players catch a dealer who commits `late`, or who changes a card")
	flag.Parse()
	log.SetFlags(0)
	if chain == (beacon.Hash{}) || !slices.Contains([]string{"", "late", "card"}, *cheat) {
		log.Fatal("usage: highcard -url URL -chain HASH [-cheat late|card]")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, chain, []string{*url}) // in earnest, each player has a client, and several mirrors
	if err == nil {
		err = play(ctx, c, *cheat)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func play(ctx context.Context, c *client.Client, cheat string) error {
	var seed [32]byte
	rand.Read(seed[:]) // a real dealer keeps one key, which is built into the players' program
	dealer := game.NewServer(seed)
	agreed := game.Agreed{Server: dealer.Key(), Name: "table " + rand.Text(), Terms: terms}

	// The dealer commits, and both players accept before they stake anything.
	commitment, secret, err := dealer.Commit(c.Chain(), agreed.Name, agreed.Terms, 2*time.Second)
	if err != nil {
		return err
	}
	if cheat == "late" {
		c.Wait(ctx, commitment.Round()) // to see the cards first
	}
	players := []*player{{name: "Ann", seat: 0, beacon: c}, {name: "Bob", seat: 1, beacon: c}}
	for _, p := range players {
		p.match, err = game.Accept(ctx, p.beacon, commitment.JSON(), agreed)
		if err != nil {
			return fmt.Errorf("%s does not play: %w", p.name, err)
		}
	}
	for i, p := range players { // by a way that the dealer does not control
		if err := p.match.Compare(players[1-i].match.Commitment().JSON()); err != nil {
			return fmt.Errorf("%s does not play: %w", p.name, err)
		}
	}
	fmt.Printf("Match %v is dealt from round %d.\n", commitment.ID(), commitment.Round())

	// The dealer shows each player only that player's hand.
	round, err := c.Wait(ctx, commitment.Round())
	if err != nil {
		return err
	}
	source, err := dealer.Deal(commitment, round, secret)
	if err != nil {
		return err
	}
	dealt, err := hands(source)
	if err != nil {
		return err
	}
	if cheat == "card" {
		dealt[0][0], dealt[1][0] = dealt[1][0], dealt[0][0]
	}
	for _, p := range players {
		p.hand = dealt[p.seat]
		fmt.Printf("%s sees %v.\n", p.name, show(p.hand))
	}

	// Any betting comes here. Then the dealer reveals the secret, and each player works out who won.
	for _, p := range players {
		winner, err := p.check(ctx, secret)
		if err != nil {
			return fmt.Errorf("%s was cheated: %w", p.name, err)
		}
		fmt.Printf("%s has checked the deal: %s wins.\n", p.name, players[winner].name)
	}
	return nil
}

type player struct {
	name   string
	seat   int
	beacon *client.Client
	match  *game.Match
	hand   []int
}

// check deals again from the revealed secret, and returns the winner's seat.
func (p *player) check(ctx context.Context, secret game.Secret) (winner int, err error) {
	round, err := p.beacon.Wait(ctx, p.match.Commitment().Round())
	if err != nil {
		return 0, err
	}
	source, err := p.match.Check(round, secret)
	if err != nil {
		return 0, err
	}
	fair, err := hands(source)
	if err != nil {
		return 0, err
	}
	if !slices.Equal(p.hand, fair[p.seat]) {
		return 0, fmt.Errorf("the hand should have been %v", show(fair[p.seat]))
	}
	if slices.Max(fair[1]) > slices.Max(fair[0]) {
		return 1, nil
	}
	return 0, nil
}
