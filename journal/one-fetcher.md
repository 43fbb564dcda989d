# One fetcher, which measures its link

Members and mirrors each had their own code for filling holes in history, and the members' copy never finished on a slow link.
Now members, mirrors and `restore` share one fetcher, which keeps as many bytes in flight as have lately arrived in one second.
The price is memory while a long past is fetched over a fast link, and a bulk route that caches may not keep.
