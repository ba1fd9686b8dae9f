//! A rogue sends any messages to a whole simulated cluster that is at work. This is slow, but sees the consequences.
//!
//! Whatever its right, nothing may panic or outgrow its bounds. If it may only watch, every promise must hold.

use std::time::Duration;

use retune_protocol::Message;
use retune_protocol::request::Request;
use retune_sim::scenario::When;
use retune_sim::{Abuse, Fault};

use crate::script::{Script, scenario};

pub fn run(input: &[u8]) {
    let Some(Script { right, program, mut steps }) = Script::parse(input) else { return };
    // After a stop, the simulator would not know the next program.
    steps.retain(|step| !matches!(&step.message, Message::Request { request, .. } if matches!(**request, Request::Stop { .. })));
    let mut scenario = scenario(program);
    scenario.script = steps;
    scenario.faults.push((When::After(Duration::from_millis(100)), Fault::Rogue(Abuse::Script(right))));
    if let Err(violation) = scenario.run(false) {
        panic!("{violation}\nwith the right `{right}`: {:#?}", scenario.script);
    }
}
