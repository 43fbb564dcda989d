# A cheaper vote, and bundles that fill no link

## The problem
In a healthy turn each member sent every other six messages: two intents, two answers to those, a prevote and a precommit.
With 300 members on 32 cores, one decision kept the whole machine busy for six seconds, and made three rounds late.
