//! The input of the targets that send messages: a byte for the right, a byte for the program, and then the steps.

use std::collections::HashSet;
use std::mem::discriminant;
use std::time::Duration;

use retune_protocol::request::{NodeSelection, Origin, Request};
use retune_protocol::view::RunId;
use retune_protocol::{Message, Right};
use retune_sim::Scenario;
use retune_sim::scenario::{Recipient, ScriptStep};

/// How many of the simulator's random programs are used.
pub const PROGRAMS: usize = 4;
const MAX_STEPS: usize = 48;
const MAX_PAUSE_MS: u8 = 32;

pub struct Script {
    pub right: Right,
    pub program: usize,
    pub steps: Vec<ScriptStep>,
}

impl Script {
    /// Takes as many steps as decode. A view from a member is believed, so none is ever sent.
    pub fn parse(input: &[u8]) -> Option<Script> {
        let [right, program, ref rest @ ..] = *input else { return None };
        let (mut steps, mut rest) = (Vec::new(), rest);
        while steps.len() < MAX_STEPS
            && let Ok((step, after)) = postcard::take_from_bytes::<ScriptStep>(rest)
        {
            rest = after;
            if !matches!(step.message, Message::Update(_)) {
                steps.push(ScriptStep { pause_ms: step.pause_ms % MAX_PAUSE_MS, ..step });
            }
        }
        let (right, program) =
            (Right::ALL[usize::from(right) % Right::ALL.len()], usize::from(program) % PROGRAMS);
        (!steps.is_empty()).then_some(Script { right, program, steps })
    }
}

/// A short, calm run on three nodes, with a switch and, if the program has tables, an update.
pub fn scenario(program: usize) -> Scenario {
    let mut scenario = Scenario::without_faults(program as u64, Some(3), true);
    scenario.programs.truncate(1);
    scenario.controllers = 1;
    let (workload, ms) = (&mut scenario.programs[0], Duration::from_millis);
    workload.lengthen(12, ms(40));
    (workload.cost, workload.switches) = (ms(10), vec![ms(150)]);
    workload.table_updates = workload.lead.map(|_| ms(100)).into_iter().collect();
    scenario
}

/// The last message of each kind that an undisturbed run sends.
pub fn samples(program: usize) -> Vec<ScriptStep> {
    let (mut traffic, mut kinds) = (scenario(program).traffic(), HashSet::new());
    traffic.reverse();
    traffic.retain(|ScriptStep { message, .. }| {
        let request = if let Message::Request { request, .. } = message { Some(&**request) } else { None };
        let via = if let Message::ValueRequest(want) = message { Some(&want.via) } else { None };
        kinds.insert((
            discriminant(message),
            request.map(discriminant),
            via.map(discriminant),
            message.right(),
        ))
    });
    traffic.reverse();
    traffic
}

/// The requests that an undisturbed run never makes. They end with a stop, and the program submitted again.
fn rare_requests(samples: &[ScriptStep]) -> Vec<ScriptStep> {
    let submission = samples.iter().find_map(|step| match &step.message {
        Message::Request { origin, request, .. } if matches!(**request, Request::Submit(_)) => {
            Some((*origin, request))
        }
        _ => None,
    });
    let (idle, submit) = submission.expect("the run was submitted");
    let (running, node) = (Origin { run: Some(RunId(1)), ..idle }, || "n1".to_owned());
    let requests = [
        (running, Request::Why),
        (running, Request::Tune { on: true }),
        (running, Request::Drain { selection: NodeSelection::node(node()), undo: false }),
        (running, Request::Forget { node: node(), accept_loss: true }),
        (running, Request::Unsubscribe { name: "reader0".into() }),
        (running, Request::Stop { discard_unread: true }),
        (idle, (**submit).clone()),
    ];
    let steps = (100..).zip(requests).map(|(id, (origin, request))| ScriptStep {
        to: Recipient::Controller,
        pause_ms: 5,
        message: Message::Request { id, origin, request: request.into() },
    });
    steps.collect()
}

/// For each program, every kind of message under the least right that may send it, and all that each right may send.
pub fn seeds() -> Vec<Vec<u8>> {
    let (mut seeds, encode) =
        (Vec::new(), |step: &ScriptStep| postcard::to_stdvec(step).expect("it encodes"));
    for program in 0..PROGRAMS {
        let mut samples = samples(program);
        samples.retain(|step| !matches!(step.message, Message::Update(_)));
        samples.extend(rare_requests(&samples));
        for right in Right::ALL {
            let start = vec![right as u8, program as u8];
            let own = samples.iter().filter(|step| step.message.right() == right);
            seeds.extend(own.map(|step| [start.clone(), encode(step)].concat()));
            let allowed = samples.iter().filter(|step| right.allows(step.message.right()));
            seeds.push(start.into_iter().chain(allowed.flat_map(encode)).collect());
        }
    }
    seeds
}
