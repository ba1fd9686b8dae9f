//! A graph in words, as `retune check` prints it.

use std::fmt;

use crate::{Graph, Stage, Stride};

impl fmt::Display for Graph {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for input in &self.inputs {
            let stream = &self[input.stream];
            writeln!(f, "input {}: {}, rate {}", input.name, stream.shape, stream.rate)?;
            stream.band.iter().try_for_each(|band| writeln!(f, "    band  {band}"))?;
        }
        self.planned_stages().try_for_each(|stage| self.describe(&self[stage], f))?;
        for output in self.planned_outputs() {
            let stream = &self[output.stream];
            writeln!(f, "output {} = {}: {}, rate {}", output.name, stream.name, stream.shape, stream.rate)?;
        }
        writeln!(f, "frame {} positions", self.frame)
    }
}

impl Graph {
    fn describe(&self, stage: &Stage, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "stage {}: rate {}", stage.name, stage.rate)?;
        if !stage.independent.is_empty() {
            write!(f, ", splits by {}", stage.independent.join(" and "))?;
        }
        stage.on_loop.iter().try_for_each(|&first| write!(f, ", on the loop of {}", self[first].name))?;
        writeln!(f)?;
        for read in &stage.reads {
            let peek = match read.stride {
                Stride::Even if read.peek == read.pop => String::new(),
                Stride::Even => format!(", peek {}", read.peek),
                Stride::After(first) => format!(", from token {first}"),
                Stride::Last => ", see the last".into(),
                Stride::Parts(parts) => format!(" in {} parts of up to {}", parts.count(), parts.max_len()),
            };
            let delay = if read.delay == 0 { String::new() } else { format!(", delay {}", read.delay) };
            writeln!(f, "    read  {}: pop {}{peek}{delay}", self[read.stream].name, read.pop)?;
        }
        stage
            .tables
            .iter()
            .try_for_each(|&t| writeln!(f, "    table {}: {}", self[t].name, self[t].shape))?;
        stage.state.iter().try_for_each(|&state| writeln!(f, "    state {}", self[state].shape))?;
        stage.writes.iter().try_for_each(|write| {
            let stream = &self[write.stream];
            writeln!(f, "    write {}: push {} of {}", stream.name, write.push, stream.shape)
        })
    }
}
