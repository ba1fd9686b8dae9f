//! How far a gateway with only one digitiser, whose clock nothing outvotes, lets silent slices follow it.
//!
//! They follow that digitiser's pace, but not its jumps, nor whatever took it to where this gateway started. Such
//! doubt only delays output, so a gateway need remember nothing across a restart. It accepts as much as the other
//! slices have got past anyway, and the rest only when it would otherwise lose samples, or hold them for ever.

use std::convert::Infallible;
use std::time::Duration;

use retune_formats::spead::Hearing;
use tokio::time::sleep;

use super::shared::SharedPool;
use super::{Monitor, Post};

const STEP: Duration = Duration::from_millis(50);
/// A digitiser that none of its gateways has heard for this long has stopped.
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// What a gateway sees at one step.
#[derive(Clone, Default)]
struct Observation {
    hearing: Hearing,
    /// Whether it is active, and has not been told to stop. Any other may be alone in its silence or its backlog.
    speaks_for_slice: bool,
    others_hear: bool,
    is_cluster_full: bool,
}

/// Decides when to give up all doubt.
#[derive(Default)]
struct Patience {
    heard_at: Option<Duration>,
    /// It is counted in steps, so a pause of this process is no silence.
    silence: Duration,
}

impl Patience {
    fn runs_out(&mut self, seen: &Observation) -> bool {
        let Hearing { heard_at, is_filling, is_crowded, .. } = seen.hearing;
        let is_heard = std::mem::replace(&mut self.heard_at, heard_at) != heard_at || seen.others_hear;
        self.silence = if is_heard || !seen.speaks_for_slice { Duration::ZERO } else { self.silence + STEP };
        // Nodes may lack room although the cluster's limit is not reached, so a crowded buffer is reason enough.
        let needs_room = is_crowded || (is_filling && seen.is_cluster_full);
        seen.speaks_for_slice && (needs_room || self.silence >= STOP_TIMEOUT)
    }
}

pub(super) async fn vouch(post: &Post, pool: &SharedPool, monitor: &Monitor) -> Infallible {
    if post.settings.antennas.len() > post.settings.heap_antennas {
        return std::future::pending().await;
    }
    let mut patience = Patience::default();
    loop {
        let marks = post.client.view().marks;
        // After a pause our clock must catch up first, or it would go on from the others' position by that much.
        sleep(STEP).await;
        let seen = pool.look(|pool| Observation {
            hearing: monitor.hearing(),
            speaks_for_slice: pool.is_active && !pool.is_stopping,
            others_hear: pool.others_hear(),
            is_cluster_full: pool.acknowledged() >= marks.limit.0,
        });
        monitor.accept(if patience.runs_out(&seen) { u64::MAX } else { marks.ingested.0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn active() -> Observation {
        Observation { speaks_for_slice: true, ..Observation::default() }
    }

    /// How long it takes, if that is under two minutes.
    fn wait(patience: &mut Patience, seen: impl Fn(Duration) -> Observation) -> Option<Duration> {
        let mut times = (1..).map(|step| STEP * step).take_while(|&time| time < 2 * STOP_TIMEOUT);
        times.find(|&time| patience.runs_out(&seen(time)))
    }

    #[test]
    fn doubt_ends_a_minute_after_the_last_heap_or_after_a_start_with_none() {
        for last in [None, Some(10 * STEP), Some(2 * STOP_TIMEOUT)] {
            let seen = |time| Observation {
                hearing: Hearing { heard_at: last.min(Some(time)), ..Hearing::default() },
                ..active()
            };
            let expected = Some(last.unwrap_or_default() + STOP_TIMEOUT).filter(|&it| it < 2 * STOP_TIMEOUT);
            assert_eq!(wait(&mut Patience::default(), seen), expected);
        }
    }

    #[test]
    fn the_silence_of_a_standby_or_beside_one_that_hears_does_not_count() {
        let mut patience = Patience::default();
        assert_eq!(wait(&mut patience, |_| Observation::default()), None);
        assert_eq!(wait(&mut patience, |_| Observation { others_hear: true, ..active() }), None);
        assert_eq!(wait(&mut patience, |_| active()), Some(STOP_TIMEOUT));
    }

    #[test]
    fn doubt_ends_when_the_active_gateway_needs_the_room() {
        let ends = |speaks_for_slice, is_filling, is_crowded, is_cluster_full| {
            let hearing = Hearing { is_filling, is_crowded, ..Hearing::default() };
            Patience::default().runs_out(&Observation {
                hearing,
                speaks_for_slice,
                is_cluster_full,
                ..active()
            })
        };
        assert!(ends(true, true, false, true) && ends(true, true, true, false));
        assert!(!ends(true, true, false, false), "the nodes may only hang");
        assert!(!ends(true, false, false, true) && !ends(false, true, true, true));
    }
}
