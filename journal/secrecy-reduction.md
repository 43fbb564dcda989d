# The reduction behind a round's secrecy

This is the algebra of [the page on secrecy](../docs/SECRECY.md), whose sections 1 to 3 give the scheme, the model with its conditions 1 to 4, and the assumption.
Seats are numbered from 1 to n, which is one more than in the code. `dealing.Verifier.Verify` checks a set, `reveal.Machine.mayLeave` releases a share, and `pvss.Interpolate` combines shares.
Condition 2 is the safety of agreement. By condition 4 a member takes no quorum's word for the dealers' proofs, which name the set's committee and epoch, so its key may also have sat in a rehearsal.

## Notes on the assumption

This is the chosen-target CDH problem of Boldyreva [1], with each challenge given in both groups. It is interactive, and so a stronger assumption than co-CDH.
A related one-more CDH problem is hard in generic groups [2]. We know of no published analysis of exactly this form.

An oracle for b·P lets its user collect b²·g1, b³·g1 and so on, which makes b somewhat cheaper to find [3]. The reduction below never does that. It
queries only combinations of g1 and the challenges whose weights it knows, so the assumption is needed only for such queries.

## A lemma on mixing

**Any B columns of the B × q matrix M are invertible modulo ℓ.**

M_jk = (k + 1)(k + 2)…(k + j)/j! is a polynomial in k of degree exactly j. So M = T·W, where W_jk = k^j, and T is triangular with the diagonal 1/j!.
Any B columns of W are a Vandermonde matrix on different points, because q < ℓ. So both factors are invertible.

A set has at least q − f ≥ B honest dealers. The B rows of M therefore stay linearly independent when only the honest dealers' columns are kept, wherever those lie.

## The reduction

A *simulator* plays the honest members, and turns a winning attacker into a solution of one-more co-CDH. It programs the hash so that h = b·g1. Let

    λ(x) = Π (1 − x/z), over the seats z of Z

So λ has degree below q, is 1 at 0, and is 0 at every exposed seat.

**Keys.** For each honest seat of the target committee, the simulator draws y_i and publishes

    ek_i = λ(i)·h + y_i·g1          êk_i = λ(i)·(b·g2) + y_i·g2

So dk_i = λ(i)·b + y_i, which is uniform. For an exposed seat that is y_i, which the simulator can hand over. It simulates the Schnorr proofs by programming the hash.
From each colluder's proof it *extracts* dk_i, and calls that y_i. The formula for dk_i then holds for all n seats.

**Honest dealings.** For every dealing to the target committee, the simulator takes a fresh challenge (a·g1, a·g2). It draws a polynomial w of degree below q, and a scalar τ.
It then deals p = a·λ + w and ρ = τ − a, which are uniform and independent, as real ones are:

    V = a·g2 + w(0)·g2          R = τ·g1 − a·g1          C_i = w(i)·h + τ·ek_i − y_i·(a·g1)

The last line is right because p(i)·h holds the term λ(i)·ab·g1, which the simulator cannot compute, and ρ·ek_i holds the same term with a minus sign. The proof is again simulated.

**The colluders' dealings.** The simulator extracts p(0) and ρ from the proof, and calls them w(0) and τ. Such a dealing has a = 0. Nothing is needed about its C_i.

**Shares.** For a round j of a sealed set, write a_j, w_j and τ_j for the dealers' a, w(0) and τ, each summed with the weights M_jk. The simulator knows w_j and τ_j. The round has
R = (τ_j − a_j)·g1, and its opening is S = (a_j + w_j)·h. When the round is released, the simulator makes one query, for b·R. That gives it every seat's share:

    S_i = C_i − λ(i)·(b·R) − y_i·R

An exposed seat has λ(i) = 0, so its share needs no query. The formula is exact whatever C_i is. So it does not matter here whether a colluder mixed the shares, as it
may in the *mixed* form of blocks, or whether a bad share slipped through a batch check.

**Other committees,** of this chain or of any other. The simulator makes their other keys, and their honest dealings, as a real member would. By condition 4, every dealing that an honest member
decrypts there has a proof that names that committee. So the simulator knows or extracts every dealer's ρ, and knows each round's.
It can therefore compute S_i = C_i − ρ·ek_i with no query, even for a key that also sits in the target committee.

**The answer.** Let X_j = a_j·h. This is a known linear combination of the solutions ab·g1, whose weights are row j of M in the honest dealers' columns.

- Each of the Q released rounds cost one query, and gives X_j = τ_j·h − b·R.
- The attacker's opening cost no query, and gives X_j = S − w_j·h.

These Q + 1 combinations are independent. Within an epoch that is the lemma, since by condition 2 they are different rows for one set. Two epochs have no
challenge in common, by condition 1. If N challenges were taken in all, the simulator completes a basis by querying N − Q − 1 of them, and solves the linear system.
It then has N solutions, for N − 1 queries.

The simulator guessed neither the round nor the set. So it succeeds whenever the attacker does, unless an extraction fails or a hash that it must program was already asked for.
Blocks that lose need no step of their own, because every honest dealing holds a challenge, whether or not it is chosen.

[A test](../internal/crypto/pvss/reduction_test.go) runs this algebra for one epoch of 16 seats, with the product's own code. It can catch a wrong equation, but says nothing about the gaps below.

    go test ./internal/crypto/pvss -run TestPredictingARound

## From secrecy to an unbiased value

A value is a random oracle's answer at S. The pairing lets the simulator recognise S among the attacker's questions to that oracle, even those from before the set was sealed.
So an attacker that asks for the value before the round is released has won the game. Otherwise the value is uniform, and independent of all that the attacker has seen until then.

By then the set is sealed, so V is fixed, and only one S matches it. Any q members can open the round without the colluders. No choice is left that could change the value.

Three things do not follow. First, V and S need not be uniform: a colluder can try many dealings until V has a bit that it likes, so only the hash may be used.
Second, an attacker that runs the network can delay a value that it has seen and dislikes. A user who draws again because a round was late brings that bias back.
Third, the argument says nothing about time. That a share leaves only when its round is due [depends on the members' clocks](../docs/SECURITY.md#limits-that-a-user-should-know).

## The head start

Up to 200 ms before the due time, members also send masked shares ([rules E1 to E9](../docs/PROTOCOL.md#the-head-start)). Let t = 2q − n, which is 42 by default. It exceeds f by three at 120 members, but **by only one at n = 3f + 1,** as at 4, 7 or 100.

| step | what happens | where |
| --- | --- | --- |
| parts | Seat d draws a polynomial m_d of degree below t, and a scalar u. It signs commitments to m_d in G2, U = u·g2, and m_d(i) + Hash(e(u·N_d, K_i), i) for every i. N_d hashes the committee and d to G1, and K_i is i's certificate key. | `mask.Committee.Deal` |
| keys | Seat i signs N_d, which gives the same pairing with U. Its value x_i is the sum of its m_d(i), over a set of parts that includes its own. The ID hashes that set. | `mask.Ledger.Key` |
| masking | The *early share* is E_i = S_i + x_i·B, where B = Hash(ID ‖ round ‖ R) is in G1. | `mask.Key.Mask` |
| opening | Any q early shares under one ID give S + M. Any t differences E_i − S_i give M. | `mask.Masked.Open` |

**Before the head start it takes q seats, whatever the masks are.** No mask depends on a decryption key. So a simulator that makes all the masks itself can turn S_i into E_i, and the model and the reduction
hold as they stand, if an early share counts as a released one. This needs no further assumption.

**In the head start it takes t plain shares.** Now let Z have at most t − 1 seats, and let a round count as released only when a seat outside Z sends its *plain* share. So λ has degree below t.
The attacker chooses which parts each honest member holds, and may restart it with others. It may have the early shares of any sealed round at any time, so nothing rests on rule E5, or on their being dropped later.
For the seats in Z it is also given the certificate keys, to unpad with. A part of theirs whose polynomial has leaked counts as a colluder's. Two more conditions are needed.

5. **A member deals one part for a committee.** Its randomness is fixed by its seed and the committee's ID, which covers the chain, the seats and their keys. A release that changes how parts are dealt must change the tags too, or it would use a pad twice.
6. **A certificate key signs an honest seat's N_d only in private.** Its other signatures have other tags. A member publishes this one only if a part that d has signed is wrong by itself, so by condition 1 never for an honest d.

The simulator changes as follows.

- **Pads.** First, an honest part's padded values for the seats outside Z become random. The attacker notices only if it asks the hash at some e(u·N_d, K_i). That solves bilinear Diffie-Hellman for N_d, U and K_i, with K_i given in both groups.
  As in Boneh-Franklin encryption, seat i's other signatures are made by programming the hash, and by condition 6 this one is never needed. The colluders' pads follow from their proofs of possession, whose hashes are programmed as multiples of N_d.
- **Honest parts.** It deals m_d = b·λ + v_d, for a random v_d of degree below t. The commitments need only b·g2, and a seat in Z gets v_d(i).
- **The colluders' parts.** It holds the honest certificate keys, so it unpads these as the members do. It needs no proof of knowledge, and it does not matter whether they match their commitments.
- **Bases.** An ID names one set of parts, of which c ≥ 1 are honest if a seat outside Z uses it, since a member's own is among them even if it has been convicted. So x_i = c·λ(i)·b + k_i, where the simulator knows k_i. It draws z, and programs B = R/c + z·g1, which is uniform.
- **Early shares.** The unknown b·R then cancels, so they need no query, under any number of keys:

      E_i = C_i − y_i·R + c·λ(i)·z·h + k_i·B

- **Checks.** An honest member's sum is right just when the sum of the colluders' values matches the sum of their commitments, which the simulator can test. Its checks of others' early shares use nothing secret.
- **Other committees** have other IDs, and so other parts and pads. The simulator deals those as a real member would.

The rest is as in the reduction above. **So with right clocks, f colluders learn nothing before the due time.** Two things in B are needed for that. Without the ID, colluders can give members four keys with x1 + x2 + x3 = 2·x0, and open the round
from early shares alone. Without the round and its R, one round's mask opens the next. Masks cannot make a value wrong, since what they open is checked against V.

[An eavesdropper](../internal/member/eavesdropper_test.go) records all that four whole members send, chooses their parts, and tries to solve the shares' linear equations for each opening. It fails with f colluders before the due time,
and with q − 1 before the head start. It beats builds with no ID in B, with a threshold of f, and with early shares counted in rule 17. It tries nothing but linear algebra, and leaves the pads alone.

    go test ./internal/member ./lab/sim -run Eavesdropper

**The price.** f colluders and t − f [3] honest members with fast clocks learn a value as early as the third fastest of those clocks is fast. That is 200 ms at most, unless the conditions of rule 17 are met too, which take 22 such clocks,
or q − f [42] clocks are fast. And t colluders need no fast clock. A member that sends no early share still counts among the three, since q early shares determine its own.
So does one whose decryption key **or certificate key** is stolen, and one whose clock was fast for a moment, for up to 64 rounds whose plain shares then left.
`no-head-start` protects nothing until more than f honest members have set it. Then no honest member sends early shares (rule E3), and this section does not apply.

**What this adds to the gaps.** The step on pads assumes bilinear Diffie-Hellman, guesses the dealer and the seat, and is only sketched. Z is again named in advance, so the two fast clocks that do no harm are the same in every round.
When it programs B, the simulator must know the parts behind the ID, which it reads from the attacker's questions to the hash.
A part is dealt and unpadded in variable time, with the same secrets at every start. A leak there puts that one seat in Z until the committee ends. No message makes a member deal again, or unpad a part twice.

## The gaps

**Extraction.** The simulator needs the secrets behind many Schnorr proofs, and cannot rewind the attacker. We appeal to the algebraic group model,
where a Schnorr proof gives up its secret at once, unless the attacker has found a
discrete logarithm [4]. We have not carried that proof over to this setting. Ours proves two secrets in two groups under one challenge, the attacker also sees simulated proofs, and the
points that it sees have true linear relations among them. The released shares hold products ab, so that step may need a stronger assumption than the discrete logarithm.

**Adaptive corruption.** Z is built into the honest keys, so the attacker must name it first. A real attacker can choose whom to rob later, and the simulator could not
then supply that member's dk, nor the secrets of its dealings. Guessing 39 seats of 120 would lose a factor of about 2^105.
We know of no attack that gains from choosing late, but the adaptive proofs for related schemes [5] do not cover ours.

**Which shares come first.** For the same reason, "a round is secret until 42 honest shares have left" is covered only if the 41 early members are the same in every round, and are named
in advance. This bears only on fast clocks, and on the moments in which a round is being opened.

**Several committees.** The simulator must know the target's seats, *with their numbers*, when it makes the oldest of their keys. In reality the seats are sorted by name,
so later motions renumber them, and even in a genesis colluders can choose their names last. This is a second kind of adaptivity. That old keys are erased is an assumption too.

**Agreement.** If two sets of one epoch were opened, a round of one [could give away a round of the other](losing-blocks.md).
So whatever can fork the chain may also break secrecy, and that includes an unsafe `tallyglass resume`. Agreement is [argued separately](why-the-rules-hold.md), and
no proof joins it to this argument.

**The code.** Honest randomness is taken to be uniform, though a member expands one seed into its keys, and another into each batch of dealings. Hashing to the curve is taken to be a random oracle.
A Schnorr challenge is 256 bits reduced modulo ℓ, which is not uniform, though no challenge has a chance above 3/2^256. [Side channels](../docs/SECURITY.md#side-channels) are outside the model, and we give no concrete bound.

## References

1. A. Boldyreva, *Threshold Signatures, Multisignatures and Blind Signatures Based on the Gap-Diffie-Hellman-Group Signature Scheme*, PKC 2003.
2. B. Bauer, G. Fuchsbauer and A. Plouviez, *The One-More Discrete Logarithm Assumption in the Generic Group Model*.
3. D. Brown and R. Gallant, *The Static Diffie-Hellman Problem*, [ePrint 2004/306](https://eprint.iacr.org/2004/306), and J. H. Cheon, *Security Analysis of the Strong Diffie-Hellman Problem*, Eurocrypt 2006.
4. G. Fuchsbauer, A. Plouviez and Y. Seurin, *Blind Schnorr Signatures and Signed ElGamal Encryption in the Algebraic Group Model*, Eurocrypt 2020, [ePrint 2019/877](https://eprint.iacr.org/2019/877).
5. R. Bacho and J. Loss, *Adaptively Secure (Aggregatable) PVSS and Application to Distributed Randomness Beacons*, CCS 2023, [ePrint 2023/1348](https://eprint.iacr.org/2023/1348).
