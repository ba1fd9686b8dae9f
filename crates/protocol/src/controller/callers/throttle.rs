//! Limits how much the requests of sources and consumers make the leader write to the control store.
//!
//! A commit rewrites each section of the view that has changed, so a request of a few bytes can cost a hundred
//! kilobytes. A right that has used up its allowance is not refused. Its requests wait for the next tick, and share
//! that tick's commit.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Callers;
use crate::Right;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::token_bucket::TokenBucket;
use crate::wire::bounds::encoded_bytes;

const BYTES_PER_SECOND: f64 = 500e3;
/// A right may use the allowance of this long at once.
const BURST: Duration = ms(4000);

/// A token bucket for each right.
#[derive(Default)]
pub struct Throttle(BTreeMap<Right, TokenBucket>);

impl Callers {
    /// Whether a request that needs `right` may have a commit of its own. If so, it is charged for that.
    pub fn may_act_at_once(&mut self, seen: Observed, right: Right) -> bool {
        let view = seen.view();
        let bucket = self.throttle.0.entry(right).or_insert(TokenBucket::new(BYTES_PER_SECOND, BURST));
        let bytes = match right {
            _ if !bucket.has_credit(seen.now) => return false,
            Right::Feed => encoded_bytes(&(&*view.sources, &*view.feed_ledger)),
            Right::Read => encoded_bytes(&(&*view.subscriptions, &*view.read_ledger)),
            _ => 0,
        };
        bucket.spend(seen.now, bytes);
        true
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::controller::Controller;
    use crate::controller::Effect;
    use crate::model::view::{Head, RunId, View};
    use crate::wire::report::ClientReport;
    use crate::wire::request::{Origin, Request};
    use crate::{Link, Message, Net, StateMachine, Time};

    /// Makes the request once a millisecond for five seconds. Returns the bytes committed, and the number of replies.
    fn flood(request: Request) -> (usize, u64) {
        let (link, build) = (Link::Caller(1), |_: &_| Err("no program".into()));
        let mut controller =
            Controller::new(View::default(), Default::default(), String::new(), 0, build, 1, Time::ZERO);
        let heartbeat = Message::Watch {
            have: Head::default(),
            heard: None,
            is_checking: false,
            report: ClientReport::Nothing,
        };
        controller.receive(Time::ZERO, link, heartbeat, Bytes::new());
        let (mut bytes, mut replies) = (0, 0);
        for id in 0..5100 {
            let origin = Origin { client: 1, version: controller.log.committed.version(), run: None };
            if (1..=5000).contains(&id) {
                let message = Message::Request { id, origin, request: request.clone().into() };
                controller.receive(ms(id), link, message, Bytes::new());
            }
            if ms(id) >= controller.next_tick() {
                controller.tick(ms(id));
            }
            while let Some(effect) = controller.poll(ms(id)) {
                match effect {
                    Effect::Commit { entries, .. } => {
                        bytes += entries.iter().map(|(_, value)| value.len()).sum::<usize>();
                        controller.committed(ms(id));
                    }
                    Effect::Net(Net::Send { message: Message::Reply { .. }, .. }) => replies += 1,
                    _ => {}
                }
            }
        }
        (bytes, replies)
    }

    #[test]
    fn a_flood_of_requests_is_answered_in_full_and_writes_little() {
        let (run, name, slice) = (RunId(1), "reader".to_owned(), Default::default());
        let subscribe = Request::Subscribe { run, name, output: 0, slice, from: None, is_best_effort: true };
        let secret = crate::Secret([0; 16]);
        for request in
            [subscribe, Request::Open { run, input: 0, range: (0..1).into(), is_filler: false, secret }]
        {
            let (bytes, replies) = flood(request);
            assert!(
                bytes < 12_000_000 && replies == 5000,
                "{bytes} bytes were committed, for {replies} replies"
            );
        }
    }
}
