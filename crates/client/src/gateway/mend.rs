//! Takes over from a gateway that crashed, changing nothing that it left.
//!
//! Blocks are sent many at a time, so it may have left gaps, and samples whose flags were still to come. Gaps in the
//! samples get what this gateway heard there, or else zeros. The missing flags are then read off the samples: a stretch that is all zeros is missing.
//! If an antenna really sent nothing but zeros there, that is just as if its heap had been lost.

use std::ops::Range;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_formats::spead::Settings;

use super::Supply;
use super::backlog::Backlog;
use crate::{Client, Result, Retrieval, Retriever};

/// Brings both inputs up to position `end`.
pub(super) async fn mend(
    client: &Client,
    samples: &mut Supply,
    flags: &mut Supply,
    backlog: &mut Backlog,
    settings: &Settings,
    end: u64,
) -> Result<()> {
    let (retriever, stretch) = (client.retriever().await?, settings.stretch);
    let (token_bytes, mut is_hearing) = (samples.source.shape().bytes(), true);
    for (gap, stray) in samples.gaps(&retriever, settings, end).await? {
        while let position = samples.source.position()
            && position < gap.end
        {
            let bytes = samples.source.frame_rest().min(gap.end - position) as usize * token_bytes;
            if position >= backlog.floor() && is_hearing {
                backlog.reach(position, 2 * settings.wait).await;
                is_hearing = backlog.end() > position;
            }
            let piece = match backlog.get(position) {
                Some(heard) => heard.samples.slice(..bytes.min(heard.samples.len())),
                None => {
                    let unheard = backlog.floor().checked_sub(position).filter(|&tokens| tokens > 0);
                    Buffer::zeroed(unheard.map_or(bytes, |tokens| bytes.min(tokens as usize * token_bytes)))
                        .freeze()
                }
            };
            samples.source.send(piece).await?;
        }
        samples.source.send(stray).await?;
    }
    samples.source.flush().await?;
    for (gap, stray) in flags.gaps(&retriever, settings, end / stretch).await? {
        let mut stored = samples.stored(&retriever, settings, gap.start * stretch..gap.end * stretch);
        while let Some(tokens) = stored.next().await? {
            flags.source.send(read_off(&tokens, settings)).await?;
        }
        flags.source.send(stray).await?;
    }
    flags.source.dispatch();
    Ok(())
}

impl Supply {
    /// What the cluster lacks before token `end`, each with the tokens that it has just after. A source cannot
    /// skip those, but may send them again. They are read now, while the first gap keeps them from being released.
    async fn gaps(
        &self,
        retriever: &Retriever,
        settings: &Settings,
        end: u64,
    ) -> Result<Vec<(Range<u64>, Bytes)>> {
        let (mut gaps, mut next) = (Vec::new(), self.source.position());
        for stray in self.source.strays() {
            let frame = self.stored(retriever, settings, stray.clone()).next().await?;
            gaps.push((next..stray.start, frame.unwrap_or_default()));
            next = stray.end;
        }
        gaps.push((next..end, Bytes::new()));
        Ok(gaps)
    }

    fn stored<'a>(&self, retriever: &'a Retriever, settings: &Settings, tokens: Range<u64>) -> Retrieval<'a> {
        let graph = retriever.graph();
        let mut region = graph[graph.inputs[self.input].stream].shape.whole();
        region.0[0] = settings.antennas.clone();
        retriever.input(self.input, tokens, region)
    }
}

fn read_off(samples: &[u8], settings: &Settings) -> Bytes {
    let (antennas, sample_bytes) = (settings.antennas.len(), settings.sample_bytes);
    let stretches = samples.chunks(settings.stretch as usize * antennas * sample_bytes);
    let flags = stretches.flat_map(|stretch| {
        (0..antennas).map(move |antenna| {
            let mut its = stretch.chunks(sample_bytes).skip(antenna).step_by(antennas).flatten();
            u8::from(its.any(|&byte| byte != 0))
        })
    });
    flags.collect()
}
