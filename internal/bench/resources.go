package bench

import (
	"context"
	"os"
	"time"

	"pinegate.example/cordon/internal/bench/load"
	"pinegate.example/cordon/internal/bench/report"
	"pinegate.example/cordon/internal/bench/usage"
	"pinegate.example/cordon/internal/deploy/local"
)

// generatorRole is this process's role in a summary.
const generatorRole = "generator"

// stageUsage is what each role used during one stage of a run.
type stageUsage struct {
	stage    string
	roles    []usage.Role
	duration time.Duration

	startHeights, endHeights *heightSample
}

// resourceLog measures the local nodes and this process, by stage.
type resourceLog struct {
	meter     *usage.Meter
	stage     string
	startTime time.Time
	stages    []stageUsage

	sampleHeights func() *heightSample
	startHeights  *heightSample
}

func newResourceLog(ctx context.Context, deployment *local.Deployment) *resourceLog {
	sampleHeights := func() *heightSample { return startHeightSample(ctx, deployment.Nodes) }
	return &resourceLog{sampleHeights: sampleHeights, meter: usage.NewMeter(func() map[int]string {
		roleByPID := listNodeProcesses(deployment)
		roleByPID[os.Getpid()] = generatorRole
		return roleByPID
	})}
}

// listNodeProcesses returns the role of each node that runs on this machine, by process ID.
func listNodeProcesses(deployment *local.Deployment) map[int]string {
	roleByPID := map[int]string{}
	for _, node := range deployment.Nodes {
		if pid, err := node.GetPID(); err == nil && pid != 0 {
			roleByPID[pid] = node.ID.Role().String()
		}
	}
	return roleByPID
}

func (l *resourceLog) recordProgress(progress load.Progress) {
	if !progress.IsStageStart {
		l.meter.TakeSample()
		return
	}
	l.endStage()
	l.stage = progress.Stage
}

func (l *resourceLog) endStage() {
	heights, roles, now := l.sampleHeights(), l.meter.EndInterval(), time.Now()
	if l.stage != "" {
		l.stages = append(l.stages, stageUsage{l.stage, roles, now.Sub(l.startTime), l.startHeights, heights})
	}
	l.startTime, l.startHeights = now, heights
}

func (l *resourceLog) addToSummary(summary *report.Summary) {
	for _, stage := range l.stages {
		if phase := summary.FindPhase(stage.stage); phase != nil {
			phase.AddResources(stage.roles, stage.duration)
			phase.SetClusterBlockCount(stage.endHeights.countBlocksSince(stage.startHeights))
		}
	}
}
