//! Decides where a subscription starts.

use crate::controller::observed::Observed;
use crate::model::resolved_view::ResolvedRun;
use crate::wire::request::RequestError;

/// Where a reader starts, in tokens of its output.
pub struct Start {
    /// The index of the subscription that it resumes, if there is one of that name.
    pub old: Option<usize>,
    pub from: u64,
    /// What the subscription is to count as confirmed.
    pub confirmed: u64,
}

/// Where a reader that asks for token `from` of an output starts, or why it cannot.
pub fn find_start(
    seen: Observed,
    run: &ResolvedRun,
    name: &str,
    output: usize,
    from: Option<u64>,
    is_best_effort: bool,
) -> Result<Start, RequestError> {
    let oldest = run.graph.output_before(&run.floor, output);
    let old = seen.view().subscriptions.iter().position(|old| old.name == name && old.output == output);
    let confirmed = old.map_or(oldest, |old| seen.view().subscriptions[old].confirmed);
    let from = from.unwrap_or(confirmed);
    // A best-effort consumer skips what is gone by itself, and so knows exactly what it missed.
    if from < oldest && !is_best_effort {
        let why = match old.is_some_and(|old| seen.view().subscriptions[old].is_best_effort) {
            true => format!("`{name}` is best-effort, so nothing was held for it; read it as such"),
            false => format!("all before {oldest} were confirmed, and their input was released"),
        };
        return Err(format!("output {from} is gone: {why}").into());
    }
    // A start confirms all that lies before it, so a mistaken one would release output that nobody has read.
    let endpoint = &run.graph.outputs[output];
    let length = run.length(endpoint.stream);
    // A removal or a guest's fault can end an output before what a reader has taken. Such a reader finds it ended.
    let may_have_been_taken = || {
        endpoint.life.removal.is_some()
            && run.graph.position_of(endpoint.stream, from - 1) <= seen.view().marks.limit
    };
    if from > length.max(confirmed) && !may_have_been_taken() {
        return Err(format!("cannot start at token {from}: the output has only {length}").into());
    }
    let confirmed = if old.is_some() { confirmed.min(from) } else { from };
    Ok(Start { old, from, confirmed })
}
