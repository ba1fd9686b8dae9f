//! Starts what is down and waits for it, or stops everything.

use std::collections::HashMap;
use std::net::TcpStream;
use std::process::Child;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::layout::take_turn;
use crate::{Error, Layout, Process, Result, Role, Running, running};

/// How long nothing may get readier.
const PATIENCE: Duration = Duration::from_secs(60);
/// A process can fail at first because the one before it, killed a moment ago, still has its folder or port.
const STARTS: u32 = 4;

/// A process that should be running.
struct Charge {
    process: Process,
    life: Life,
    starts: u32,
}

enum Life {
    Found(Running),
    Started(Child),
    /// To be started at this time.
    Due(Instant),
}

impl Layout {
    /// Starts every process that is not running, and returns how many those were once all are ready.
    ///
    /// `joined` asks the controller for the name and pid of each node that it takes for alive. It should give
    /// up after a second or so, with an empty list. After a failure, what was started is stopped again.
    pub fn up(&self, joined: impl FnMut() -> Vec<(String, u32)>) -> Result<usize> {
        let _turn = take_turn(self.dir())?;
        let processes = self.processes();
        let mut found: HashMap<_, _> = running::find(&processes).into_iter().collect();
        let charge = |(index, process)| {
            let life = found.remove(&index).map_or(Life::Due(Instant::now()), Life::Found);
            Charge { process, life, starts: 0 }
        };
        let mut charges: Vec<_> = processes.into_iter().enumerate().map(charge).collect();

        let result = self.tend(&mut charges, joined);
        let started: Vec<_> = charges.into_iter().filter(|it| it.starts > 0).map(|it| it.process).collect();
        if result.is_err() {
            running::kill(&started)?;
        }
        result.map(|()| started.len())
    }

    /// Ends every process, and says how many were running. The data stays.
    pub fn down(&self) -> Result<usize> {
        let _turn = take_turn(self.dir())?;
        running::kill(&self.processes())
    }

    fn tend(&self, charges: &mut [Charge], mut joined: impl FnMut() -> Vec<(String, u32)>) -> Result<()> {
        let (mut fewest, mut since) = (usize::MAX, Instant::now());
        loop {
            charges.iter_mut().try_for_each(Charge::keep_running)?;
            let joined: HashMap<_, _> = joined().into_iter().collect();
            let late: Vec<_> = charges.iter().filter(|charge| !charge.is_ready(&joined)).collect();
            if late.is_empty() {
                return Ok(());
            } else if late.len() < fewest {
                (fewest, since) = (late.len(), Instant::now());
            } else if since.elapsed() > PATIENCE {
                let mut names: Vec<_> =
                    late.iter().take(5).map(|charge| charge.process.name.clone()).collect();
                names.extend((late.len() > 5).then(|| format!("{} more", late.len() - 5)));
                return Err(Error::NotReady { names: names.join(", "), logs: self.dir().join("logs") });
            }
            sleep(Duration::from_millis(20));
        }
    }
}

impl Charge {
    fn keep_running(&mut self) -> Result<()> {
        let ended = match &mut self.life {
            Life::Found(running) => !running.is_alive(),
            Life::Started(child) => !matches!(child.try_wait(), Ok(None)),
            Life::Due(time) if *time > Instant::now() => false,
            Life::Due(_) => {
                self.life = Life::Started(self.process.start()?);
                self.starts += 1;
                false
            }
        };
        if ended && self.starts == STARTS {
            let Process { name, log, .. } = self.process.clone();
            return Err(Error::Stopped { name, log, last_words: self.process.last_words() });
        } else if ended {
            self.life = Life::Due(Instant::now() + Duration::from_millis(150) * self.starts.pow(2));
        }
        Ok(())
    }

    fn is_ready(&self, joined: &HashMap<String, u32>) -> bool {
        let pid = match &self.life {
            Life::Found(running) if running.is_alive() => running.pid(),
            Life::Started(child) => child.id(),
            _ => return false,
        };
        match self.process.role {
            // By its pid, as the controller may still be speaking of the process before.
            Role::Node => joined.get(&self.process.name) == Some(&pid),
            _ => TcpStream::connect_timeout(&self.process.address, Duration::from_secs(1)).is_ok(),
        }
    }
}
