//! Cuts the body of an answer out of a larger value, without keeping all of that value in memory.

use bytes::Bytes;
use retune_buffer::{Buffer, PAGE};
use retune_graph::{Name, Part, assemble};

use crate::agent::Agent;
use crate::{ValueRequest, Via};

/// A [`Buffer`] takes whole pages, which would be a large part of a shorter one.
const MIN_BUFFER_BYTES: usize = 16 * PAGE;

/// A member's answer may lie in a buffer of up to so many times its length. So may the needs of our own tasks.
const MAX_BUFFER_RATIO: usize = 2;

pub(super) fn cut_out(part: &Part, name: &Name, is_client: bool) -> Bytes {
    match part.stretch(name) {
        Some(stretch) => detached(stretch, part.bytes.len(), is_client),
        None => assemble(std::slice::from_ref(part), name, Buffer::new),
    }
}

/// An answer is counted at its length, but a stretch keeps all `whole_len` bytes of its buffer alive. So a short one is
/// copied, and for a client, which may leave it unread on purpose, any that is not the whole.
pub(super) fn detached(stretch: Bytes, whole_len: usize, is_client: bool) -> Bytes {
    let max_ratio = if is_client { 1 } else { MAX_BUFFER_RATIO };
    match stretch.len() {
        len if max_ratio * len >= whole_len => stretch,
        len if is_client && len < MIN_BUFFER_BYTES => Bytes::copy_from_slice(&stretch),
        _ => Buffer::copy_of(&stretch).freeze(),
    }
}

/// Whether a request reaches beyond where an output ends, or is proposed to. A reader that knows the end asks otherwise.
pub(super) fn passes_end(agent: &Agent, ValueRequest { name, via, .. }: &ValueRequest) -> bool {
    let (Some(run), Via::Job(_)) = (&agent.resolved.run, via) else { return false };
    let output = run.graph.outputs.iter().enumerate().find(|(_, output)| output.stream == name.stream);
    output.is_some_and(|(number, output)| name.tokens.end > output.life.max_count().min(agent.fence(number)))
}

#[cfg(test)]
mod tests {
    use retune_graph::{Region, StreamId};

    use super::*;

    fn name(tokens: std::ops::Range<u64>) -> Name {
        Name { stream: StreamId(0), tokens, region: Region::default() }
    }

    #[test]
    fn a_short_answer_does_not_keep_a_long_result_alive() {
        let part = Part { name: name(0..100), bytes: Vec::from_iter(0..100).into() };
        let short = cut_out(&part, &name(10..13), false);
        assert!(short[..] == [10, 11, 12] && part.bytes.is_unique());
        let _long = cut_out(&part, &name(10..60), false);
        assert!(!part.bytes.is_unique());
    }

    #[test]
    fn a_quarter_of_a_result_does_not_keep_the_whole_alive() {
        let part = Part { name: name(0..100), bytes: vec![7; 100].into() };
        let _quarter = cut_out(&part, &name(25..50), false);
        assert!(part.bytes.is_unique());
    }

    #[test]
    fn a_clients_answer_does_not_keep_the_buffer_that_it_was_cut_from() {
        let part = Part { name: name(0..1 << 20), bytes: vec![7; 1 << 20].into() };
        let answers = [1..2, 0..1 << 19].map(|tokens| cut_out(&part, &name(tokens), true));
        assert!(part.bytes.is_unique() && answers.iter().flatten().all(|&byte| byte == 7));
    }
}
