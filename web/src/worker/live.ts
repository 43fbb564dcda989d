// The worker of live.html, which leaves out draws, importers and tickets.
import { followRounds } from "./rounds.js";
import { serve } from "./serve.js";

serve({ followRounds });
