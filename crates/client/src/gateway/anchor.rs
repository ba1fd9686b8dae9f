//! The time of day at which a stream's sample 0 was taken. It says in which wrap a timestamp lies while the array
//! clock is unset, as after a power cut.
//!
//! The active gateway reads it off the set clock, and keeps it as the note of its source of flags.

use std::time::{Duration, Instant, UNIX_EPOCH};

use retune_formats::Stated;
use retune_gateway::Anchor;

use super::GatewayOptions;
use super::post::Post;
use super::shared::Shared;
use crate::record::Record;
use crate::{Result, Source};

/// It is followed by seconds of Unix time.
const PREFIX: &str = "sample 0 at ";
/// The note is renewed if the clock has drifted from it by so many seconds, but at most once in the interval.
const MAX_DRIFT: f64 = 1.0;
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Keeps the note up to date for one term of an active gateway.
pub(super) struct AnchorKeeper<'a> {
    post: &'a Post,
    shared: &'a Shared,
    due: Instant,
}

/// For a gateway that takes samples from position `first` on, and whose time counts from the Unix time `epoch`.
pub(super) fn anchor(
    post: &Post,
    stated: &Stated,
    options: &GatewayOptions,
    first: u64,
    epoch: Duration,
) -> Anchor {
    let epoch = epoch.as_secs_f64();
    if options.is_playback {
        Anchor::Playback
    } else if let Some(time) = options.origin_time {
        Anchor::Stated(time - epoch)
    } else if let Some(seconds) = noted(post) {
        Anchor::IfLive(seconds - epoch)
    } else if let Some((start, rate)) = stated.start.zip(stated.sample_rate) {
        let (start, furthest) =
            (start.as_duration().as_secs_f64() - epoch, first.saturating_add(post.settings.longest_gap));
        if -start * rate <= furthest as f64 { Anchor::IfLive(start) } else { Anchor::LongAgo(start) }
    } else {
        Anchor::Unknown
    }
}

/// The slice's own note, or else that of another slice.
fn noted(post: &Post) -> Option<f64> {
    let ([_, input], [_, part]) = (post.coverage.inputs, post.coverage.rectangles());
    let sources = post.client.view().sources;
    let notes = sources
        .iter()
        .filter(|it| it.input == input)
        .filter_map(|it| Some((it.range == part, it.note.strip_prefix(PREFIX)?.parse().ok()?)));
    notes.max_by_key(|it| it.0).map(|it| it.1)
}

fn unix_now() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl<'a> AnchorKeeper<'a> {
    pub fn new(post: &'a Post, shared: &'a Shared) -> AnchorKeeper<'a> {
        AnchorKeeper { post, shared, due: Instant::now() }
    }

    pub async fn update(&mut self, flags: &mut Source) -> Result<()> {
        if Instant::now() < self.due {
            return Ok(());
        }
        let Some(age) = self.shared.lock().machine.stream_age(self.shared.now()) else { return Ok(()) };
        let anchor = unix_now() - age;
        self.due = Instant::now() + CHECK_INTERVAL;
        if *flags.record() == Record::default()
            && noted(self.post).is_none_or(|it| (it - anchor).abs() > MAX_DRIFT)
        {
            flags.mark(&format!("{PREFIX}{anchor:.3}")).await?;
        }
        Ok(())
    }
}
