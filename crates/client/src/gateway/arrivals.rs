//! Merges the batches of a socket's readers, so that the decoder gets the datagrams in the order of their arrival.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::Arrival;
use retune_gateway::Loan;

/// Datagrams that one reader has read together. Its times never go back, also from one batch to the next.
pub(super) struct Batch {
    pub bytes: Bytes,
    pub datagrams: VecDeque<Datagram>,
    /// Every datagram that arrived before this time is in this batch, an earlier one, or one of another reader.
    pub read_until: Duration,
}

pub(super) struct Datagram {
    pub arrival: Arrival,
    pub place: Range<usize>,
    pub loan: Loan,
}

pub(super) struct Arrivals {
    readers: Vec<Queue>,
    has_lost_reader: bool,
}

struct Queue {
    first: Option<Batch>,
    rest: Receiver<Batch>,
}

impl Arrivals {
    pub fn new(readers: impl IntoIterator<Item = Receiver<Batch>>) -> Arrivals {
        let readers = readers.into_iter().map(|rest| Queue { first: None, rest }).collect();
        Arrivals { readers, has_lost_reader: false }
    }

    /// Waits for a batch from every reader that has not ended, since any may have the next datagram. Returns whether
    /// there is any.
    pub fn wait(&mut self) -> bool {
        let count = self.readers.len();
        self.readers.retain_mut(|it| {
            it.first = it.first.take().or_else(|| it.rest.recv().ok());
            it.first.is_some()
        });
        self.has_lost_reader |= self.readers.len() < count;
        !self.readers.is_empty()
    }

    /// Whether [`Arrivals::wait`] would return at once.
    pub fn is_ready(&mut self) -> bool {
        self.readers.iter_mut().all(|it| {
            it.first = it.first.take().or_else(|| it.rest.try_recv().ok());
            it.first.is_some()
        })
    }

    pub fn has_lost_reader(&self) -> bool {
        self.has_lost_reader
    }

    /// Passes datagrams on until a batch ends, and returns the time before which all have been. Wait first.
    pub fn take(&mut self, mut take: impl FnMut(Arrival, &[u8], Loan)) -> Duration {
        let next_time = |it: &Batch| it.datagrams.front().map_or(it.read_until, |it| it.arrival.time);
        loop {
            let firsts = self.readers.iter_mut().map(|it| &mut it.first);
            let first = firsts.min_by_key(|it| it.as_ref().map(next_time)).expect("there is a reader");
            let batch = first.as_mut().expect("every reader has been waited for");
            match batch.datagrams.pop_front() {
                Some(Datagram { arrival, place, loan }) => take(arrival, &batch.bytes[place], loan),
                None => return first.take().map_or(Duration::ZERO, |it| it.read_until),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    /// Each datagram is one byte, which is also its time in seconds.
    fn batch(times: &[u8], read_until: u64) -> Batch {
        let datagram = |(at, &time): (usize, &u8)| Datagram {
            arrival: Arrival { sender: ([127, 0, 0, 1], 1).into(), time: Duration::from_secs(time.into()) },
            place: at..at + 1,
            loan: Loan::default(),
        };
        let datagrams = times.iter().enumerate().map(datagram).collect();
        Batch { bytes: times.to_vec().into(), datagrams, read_until: Duration::from_secs(read_until) }
    }

    #[test]
    fn time_never_passes_a_datagram_that_any_reader_has_and_none_is_lost_at_the_end() {
        let [(one, first), (other, second)] = [channel(), channel()];
        let mut arrivals = Arrivals::new([first, second]);
        [batch(&[1, 4], 4), batch(&[], 9), batch(&[10, 12], 12)]
            .into_iter()
            .for_each(|it| one.send(it).unwrap());
        assert!(!arrivals.is_ready(), "the other reader may have an earlier datagram");
        [batch(&[2, 3], 3), batch(&[5], 6)].into_iter().for_each(|it| other.send(it).unwrap());
        drop((one, other));
        let mut steps = Vec::new();
        while arrivals.wait() {
            let mut taken = Vec::new();
            let until = arrivals.take(|_, bytes, _| taken.extend_from_slice(bytes));
            steps.push((taken, until.as_secs(), arrivals.has_lost_reader()));
        }
        let wanted = [(vec![1, 2, 3], 3), (vec![4], 4), (vec![5], 6), (vec![], 9), (vec![10, 12], 12)];
        assert_eq!(steps, wanted.map(|(taken, until)| (taken, until, until > 6)));
    }
}
