// Waits for a round and rolls a die. It verifies the round itself, and so needs no relay.
//
//     npm install tallyglass-*.tgz && node die.mjs CHAIN URL...
import { Client } from "tallyglass";
import { Source } from "tallyglass/game";

const [chain, ...urls] = process.argv.slice(2);
const client = await Client.connect(chain, urls);
// Choose by the clock, and leave two periods and 5 s, so that nobody can know the round yet.
const number = client.roundAt(new Date(Date.now() + 5000)) + 3;
console.log(`round ${number}`); // tell the players before it comes
console.log(`die ${Source.from(await client.wait(number)).die("turn 1", 6)}`);
