package sim

import "github.com/kestrel-ridge/chirpdb/internal/base/disk"

// scratch makes steps of what a process does to its spilled tiles and cached pieces. The files are real.
func (p *process) scratch(dir string) (disk.ScratchFile, error) {
	f, err := disk.Scratch(nil).Create(dir)
	if err != nil {
		return nil, err
	}
	return scratchFile{f, p}, nil
}

type scratchFile struct {
	disk.ScratchFile
	process *process
}

func (f scratchFile) Write(data []byte) (int, error) {
	if err := f.process.beforeDisk("write-scratch"); err != nil {
		return 0, err
	}
	return f.ScratchFile.Write(data)
}

func (f scratchFile) ReadAt(data []byte, at int64) (int, error) {
	if err := f.process.beforeDisk("read-scratch"); err != nil {
		return 0, err
	}
	return f.ScratchFile.ReadAt(data, at)
}
