# Placing sources

**A slice whose source stays late moves to a supplier on a calmer host.** Output waits for the last source, and on 200 machines
[three or four weak ones set both the rate and the delay](where-the-time-goes.md). Which ones changed within seconds, so no ranking beforehand can serve.
