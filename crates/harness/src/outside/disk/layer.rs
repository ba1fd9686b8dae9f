//! The file system calls, passed through to a backing folder by way of the [`Medium`].

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{ErrorKind, Result};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use fuser::*;
use nix::fcntl::OFlag;

use super::Medium;

/// The kernel may cache nothing, because faults change the backing files behind its back.
const FRESH: &Duration = &Duration::ZERO;

pub struct Layer {
    medium: Arc<Mutex<Medium>>,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    paths: HashMap<INodeNo, PathBuf>,
    inodes: HashMap<PathBuf, INodeNo>,
    /// Each stays usable after its name is gone.
    open: HashMap<FileHandle, (INodeNo, Arc<File>)>,
    last: u64,
}

/// Answers a request with the value of `$work`, or with its error.
macro_rules! answer {
    ($reply:ident, $work:expr, $value:pat => $success:expr) => {{
        let work = || -> Result<_> { $work };
        match work() {
            Ok($value) => $success,
            Err(error) => $reply.error(error.into()),
        }
    }};
}

impl Layer {
    pub fn new(backing: &Path, medium: Arc<Mutex<Medium>>) -> Layer {
        let mut names = Names::default();
        assert_eq!(names.inode(backing.into()), INodeNo::ROOT);
        Layer { medium, names: Mutex::new(names) }
    }

    fn names(&self) -> MutexGuard<'_, Names> {
        self.names.lock().expect("the layer does not panic")
    }

    fn medium(&self) -> MutexGuard<'_, Medium> {
        self.medium.lock().expect("the layer does not panic")
    }

    fn path(&self, inode: INodeNo) -> Result<PathBuf> {
        Ok(self.names().paths.get(&inode).ok_or(ErrorKind::NotFound)?.clone())
    }

    fn file(&self, handle: FileHandle) -> Arc<File> {
        self.names().open[&handle].1.clone()
    }

    fn entry(&self, path: PathBuf) -> Result<FileAttr> {
        let metadata = path.symlink_metadata()?;
        Ok(attributes(self.names().inode(path), &metadata))
    }

    fn attributes(&self, inode: INodeNo) -> Result<FileAttr> {
        let open = self.names().open.values().find(|open| open.0 == inode).map(|open| open.1.metadata());
        Ok(attributes(inode, &open.unwrap_or_else(|| self.path(inode)?.symlink_metadata())?))
    }

    fn open_file(&self, path: PathBuf, create: bool) -> Result<FileHandle> {
        let file = File::options().read(true).write(true).create(create).open(&path)?;
        let mut names = self.names();
        let (inode, handle) = (names.inode(path), FileHandle(names.number()));
        names.open.insert(handle, (inode, Arc::new(file)));
        Ok(handle)
    }

    fn remove(&self, path: PathBuf, how: fn(PathBuf) -> Result<()>) -> Result<()> {
        how(path.clone())?;
        self.names().forget(&path);
        self.medium().tidy();
        Ok(())
    }

    /// Requests are served one at a time, so sleeping here slows the whole disk.
    fn take_time(&self, bytes: usize) {
        let time = self.medium().time_for(bytes);
        std::thread::sleep(time);
    }
}

impl Names {
    fn number(&mut self) -> u64 {
        self.last += 1;
        self.last
    }

    fn inode(&mut self, path: PathBuf) -> INodeNo {
        self.inodes.get(&path).copied().unwrap_or_else(|| {
            let inode = INodeNo(self.number());
            self.paths.insert(inode, path.clone());
            self.inodes.insert(path, inode);
            inode
        })
    }

    fn forget(&mut self, path: &Path) {
        if let Some(inode) = self.inodes.remove(path) {
            self.paths.remove(&inode);
        }
    }

    fn rename(&mut self, from: &Path, to: &Path) {
        self.forget(to);
        for (&inode, path) in &mut self.paths {
            if let Ok(rest) = path.strip_prefix(from) {
                let moved: PathBuf = to.iter().chain(rest).collect();
                self.inodes.remove(path);
                self.inodes.insert(moved.clone(), inode);
                *path = moved;
            }
        }
    }
}

#[rustfmt::skip] // One line for each parameter would bury the few lines that do anything.
impl Filesystem for Layer {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        answer!(reply, self.entry(self.path(parent)?.join(name)), it => reply.entry(FRESH, &it, Generation(0)))
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        answer!(reply, self.attributes(inode), it => reply.attr(FRESH, &it))
    }

    fn setattr(&self, _: &Request, inode: INodeNo, changes: SetAttr, _: Option<FileHandle>, _: bool, reply: ReplyAttr) {
        answer!(reply, {
            if let Some(size) = changes.size {
                File::options().write(true).open(self.path(inode)?)?.set_len(size)?;
            }
            if let Some(mode) = changes.mode {
                permit(&self.path(inode)?, mode)?;
            }
            self.attributes(inode)
        }, it => reply.attr(FRESH, &it))
    }

    fn mkdir(&self, _: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
             _: &[SecurityContext<'_>], reply: ReplyEntry) {
        answer!(reply, {
            self.medium().claim_space()?;
            let path = self.path(parent)?.join(name);
            fs::create_dir(&path)?;
            permit(&path, mode)?;
            self.entry(path)
        }, it => reply.entry(FRESH, &it, Generation(0)))
    }

    fn create(&self, _: &Request, parent: INodeNo, name: &OsStr, _: Mode, _: Mode, _: OpenFlags, _: bool, _: Owner,
              _: &[SecurityContext<'_>], reply: ReplyCreate) {
        answer!(reply, {
            self.medium().claim_space()?;
            let path = self.path(parent)?.join(name);
            Ok((self.open_file(path.clone(), true)?, self.entry(path)?))
        }, (handle, it) => reply.created(FRESH, &it, Generation(0), handle, FopenFlags::empty()))
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer!(reply, self.remove(self.path(parent)?.join(name), fs::remove_file), () => reply.ok())
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer!(reply, self.remove(self.path(parent)?.join(name), fs::remove_dir), () => reply.ok())
    }

    fn rename(&self, _: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
              _: RenameFlags, _: Option<Owner>, reply: ReplyEmpty) {
        answer!(reply, {
            let (from, to) = (self.path(parent)?.join(name), self.path(new_parent)?.join(new_name));
            fs::rename(&from, &to).map(|()| self.names().rename(&from, &to))
        }, () => reply.ok())
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        answer!(reply, self.open_file(self.path(inode)?, false), it => reply.opened(it, FopenFlags::empty()))
    }

    fn release(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
               reply: ReplyEmpty) {
        self.names().open.remove(&handle);
        reply.ok();
    }

    fn read(&self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, size: u32, _: OpenFlags,
            _: Option<LockOwner>, reply: ReplyData) {
        answer!(reply, {
            let mut bytes = vec![0; size as usize];
            let count = self.file(handle).read_at(&mut bytes, offset)?;
            self.take_time(count);
            Ok((bytes, count))
        }, (bytes, count) => reply.data(&bytes[..count]))
    }

    fn write(&self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, bytes: &[u8], _: WriteFlags,
             flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite) {
        self.take_time(bytes.len());
        let sync = OFlag::from_bits_retain(flags.0).contains(OFlag::O_DSYNC);
        answer!(reply, self.medium().write(&self.file(handle), offset, bytes, sync),
                () => reply.written(bytes.len() as u32))
    }

    fn fallocate(&self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u64,
                 mode: FallocateFlags, reply: ReplyEmpty) {
        answer!(reply, {
            self.medium().claim_space()?;
            let mode = nix::fcntl::FallocateFlags::from_bits_retain(mode.bits());
            Ok(nix::fcntl::fallocate(self.file(handle), mode, offset as i64, length as i64)?)
        }, () => reply.ok())
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        answer!(reply, self.medium().sync(&self.file(handle)), () => reply.ok())
    }

    fn readdir(&self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        answer!(reply, {
            let paths = fs::read_dir(self.path(inode)?)?.flatten().map(|entry| entry.path());
            let mut entries: Vec<_> = paths.flat_map(|path| self.entry(path.clone()).map(|it| (it, path))).collect();
            entries.sort_by_key(|(it, _)| it.ino.0);
            Ok(entries)
        }, entries => {
            // The inode serves as the offset, so a listing loses nothing when files are removed during it.
            for (it, path) in entries.iter().filter(|(it, _)| it.ino.0 > offset) {
                if reply.add(it.ino, it.ino.0, it.kind, path.file_name().unwrap_or_default()) {
                    break;
                }
            }
            reply.ok()
        })
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        answer!(reply, Ok(nix::sys::statvfs::statvfs(&self.path(INodeNo::ROOT)?)?), it => {
            let free = if self.medium().full { 0 } else { it.blocks_available() };
            let size = it.fragment_size() as u32;
            reply.statfs(it.blocks(), free, free, it.files(), it.files_free(), size, 255, size)
        })
    }
}

fn permit(path: &Path, mode: Mode) -> Result<()> {
    fs::set_permissions(path, fs::Permissions::from_mode(mode.bits().into()))
}

fn attributes(ino: INodeNo, metadata: &Metadata) -> FileAttr {
    let time = metadata.modified().unwrap_or(SystemTime::UNIX_EPOCH);
    FileAttr {
        ino,
        size: metadata.len(),
        blocks: metadata.blocks(),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: FileType::from_std(metadata.file_type()).unwrap_or(FileType::RegularFile),
        perm: metadata.mode() as u16 & 0o7777,
        nlink: metadata.nlink() as u32,
        uid: metadata.uid(),
        gid: metadata.gid(),
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}
